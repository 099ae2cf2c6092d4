package dev.hawser.server.store;

import dev.hawser.kernel.runtime.Micros;
import java.time.Duration;

/**
 * What can be set of the store. All servers of a cluster should agree on it, though no promise rests on that.
 *
 * @param shortRetentionMicros how long every outcome is kept
 * @param longRetentionMicros how long a commit is kept that its sender has not acknowledged
 * @param deleteRetentionMicros how long deletes are remembered, and so how old a snapshot may be that reads an absence
 * @param parkAfterMicros how long an undecided attempt may hold back views
 * @param askForVotesMicros how often a leader asks again for a missing vote. Its other waits for votes are multiples of this.
 * @param waitForMarkMicros how long an attempt waits for a prepared one that is in its way, before it is denied
 * @param lingerMicros how long a command that is in no hurry waits for a batch, how far apart a paced group's batches are, and
 *     how often waits are looked at again
 * @param hotGapMicros how closely handoffs must follow each other for a key to count as hot
 * @param maxLagMicros how far in the past a group with a hot key may stamp its commits
 * @param headroomFactor how many mean waits for votes a busy group proposes ahead. Most votes are in by then
 * @param slowTurnFactor a turn is slow beside another if its lease is over so many times as long
 * @param restFactor keys rest from slow turns so many times as long as one took. Quick writers then keep over half their rate
 * @param pipelinedCommands so many commands get a batch without waiting for the one in flight. At a port's peak they take 2 ms to arrive
 * @param crowdedCommits a data group can be crowded while so many commits in a tick join a batch that has one already
 * @param feedTailBytes the most of its feed that a replica keeps for hubs that have fallen behind
 * @param chunkBytes the size of the pieces of copies and checkpoints
 * @param handOverBytes a second thread changes the objects of more than so many bytes of commits. Fewer cost less than waking it
 */
public record StoreSettings(
        long shortRetentionMicros,
        long longRetentionMicros,
        long deleteRetentionMicros,
        long parkAfterMicros,
        long askForVotesMicros,
        long waitForMarkMicros,
        long lingerMicros,
        long hotGapMicros,
        long maxLagMicros,
        double headroomFactor,
        int slowTurnFactor,
        int restFactor,
        int pipelinedCommands,
        int crowdedCommits,
        int feedTailBytes,
        int chunkBytes,
        int handOverBytes) {

    public StoreSettings {
        if (shortRetentionMicros > longRetentionMicros) {
            throw new IllegalArgumentException("An unheard commit must be kept at least as long as any other outcome.");
        }
        if (askForVotesMicros < 1_000 || lingerMicros <= 0) {
            throw new IllegalArgumentException(
                    "A leader must pause between its questions, and between its looks at what waits.");
        }
    }

    /** An id's birth is a little older than the id, so the retentions have five minutes to spare. */
    public static final StoreSettings DEFAULT = new StoreSettings(
            /* shortRetentionMicros= */ Micros.of(Duration.ofMinutes(65)),
            /* longRetentionMicros= */ Micros.of(Duration.ofDays(1).plusMinutes(5)),
            /* deleteRetentionMicros= */ Micros.ofSeconds(60),
            /* parkAfterMicros= */ Micros.ofSeconds(2),
            /* askForVotesMicros= */ Micros.ofMillis(100),
            /* waitForMarkMicros= */ Micros.ofMillis(50),
            /* lingerMicros= */ Micros.ofMillis(2),
            /* hotGapMicros= */ Micros.ofMillis(50),
            /* maxLagMicros= */ Micros.ofMillis(30),
            /* headroomFactor= */ 1.3,
            /* slowTurnFactor= */ 3,
            /* restFactor= */ 2,
            /* pipelinedCommands= */ 128,
            /* crowdedCommits= */ 200,
            /* feedTailBytes= */ 8 << 20,
            /* chunkBytes= */ 512 << 10,
            /* handOverBytes= */ 2 << 10);

    /** Returns how often a replica looks at the age of its outcomes. */
    public long agingPeriodMicros() {
        return Math.max(Micros.ofMillis(100), Math.min(Micros.ofSeconds(5), shortRetentionMicros / 64));
    }
}
