package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.shares.IdRanges;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster's first data comes from.
 *
 * @param backup names the backup that the cluster is restored from, or is 0
 * @param startTime cluster time is never below this, which is the backup's time, or lies above all times of a recovered cluster
 * @param succession what it has taken over from the cluster that it was recovered from, or null if it was not
 * @param restoredAt the time at which a restore opened this cluster or one that it was recovered from, or 0 if none has noted that
 */
public record Provenance(
        Phase phase, long backup, long startTime, @Nullable Succession succession, long restoredAt) {
    /** Stands in the place of the phase, and says that a succession follows. A recovered cluster always serves. */
    private static final int RECOVERED = 3;

    private static final int RECOVERED_WITH_HISTORY = 4;
    private static final int RECOVERED_WITH_VERDICTS = 5;

    /** Is added to any of those tags, and says that the end of a restore comes last. */
    private static final int RESTORED = 8;

    public Provenance(Phase phase, long backup, long startTime) {
        this(phase, backup, startTime, null, 0);
    }

    /** Returns the first time of which the history tells what the shares held. Before a restore's end, it has only that restore's writes. */
    public long pastStart() {
        if (restoredAt > 0 || backup == 0) {
            return restoredAt;
        }
        // A restore in version 8 ended some time after the backup's, which a recovery forgets. No commit has the time
        // 1.
        return succession == null ? startTime + 1 : 2;
    }

    /** Returns the clusters of which this one has everything that they have committed, or ever will. Their clients may move over. */
    public List<Long> predecessors() {
        return succession == null ? List.of() : succession.predecessors();
    }

    /** Returns the birth below which an id may have committed in an earlier cluster, without a record in this one. */
    public long outcomesFrom() {
        return succession == null ? startTime : succession.outcomesFrom();
    }

    /** Returns the ids of the shares that only operators may open, as a recovery may have lost commits of theirs. */
    public IdRanges closedShares() {
        return succession == null ? IdRanges.NONE : succession.closedShares();
    }

    Provenance withoutClosedShares() {
        return succession == null
                ? this
                : new Provenance(
                        phase,
                        backup,
                        startTime,
                        new Succession(
                                succession.predecessors(),
                                succession.outcomesFrom(),
                                IdRanges.NONE,
                                succession.lineage()),
                        restoredAt);
    }

    /** How far a restore has come. */
    public enum Phase {
        SERVING,
        AWAITING_RESTORE,
        RESTORING
    }

    /**
     * What the process that restores puts before each share's name. No name can start so, and until the restore has
     * finished no share can be reached in any other way.
     */
    public static final String RESTORING_PREFIX = "*restoring/";

    /** Returns the name by which the process that restores asks for a share. A generation other than 0 follows a '*'. */
    public static String restoringName(String name, long generation) {
        return RESTORING_PREFIX + ListedShare.qualifiedName(name, generation);
    }

    /** Tells whether no share can be asked for by so long a name, even in a restore. */
    public static boolean isTooLong(String asked) {
        int added = asked.startsWith(RESTORING_PREFIX)
                ? restoringName("", Long.MAX_VALUE).length()
                : 0;
        return asked.length() > Shares.MAX_NAME_BYTES + added;
    }

    public boolean isRestoring(long thatBackup) {
        return phase == Phase.RESTORING && backup == thatBackup;
    }

    /** Refuses a request that does not suit the phase. */
    public void admit(boolean partOfRestore) {
        if (partOfRestore) {
            Refusal.unless(phase == Phase.RESTORING, "no restore is under way");
        } else if (phase != Phase.SERVING) {
            throw new Refusal(
                    Problem.Code.UNAVAILABLE, "this cluster serves nothing until 'hawser restore' has finished");
        }
    }

    private int tag() {
        if (succession == null) {
            return phase.ordinal();
        } else if (succession.lineage() == null) {
            return RECOVERED;
        }
        return succession.lineage().verdicts().isEmpty() ? RECOVERED_WITH_HISTORY : RECOVERED_WITH_VERDICTS;
    }

    void write(ByteWriter out) {
        int tag = tag();
        out.writeByte(restoredAt == 0 ? tag : tag + RESTORED).writeLong(backup).writeVarint(startTime);
        if (succession != null) {
            succession.write(out);
        }
        if (restoredAt != 0) {
            out.writeVarint(restoredAt);
        }
    }

    static Provenance read(ByteReader in) {
        int both = in.readByte();
        int tag = both & ~RESTORED;
        ByteReader.require(tag >= 0 && tag <= RECOVERED_WITH_VERDICTS, "a cluster has an unknown provenance");
        return new Provenance(
                tag >= RECOVERED ? Phase.SERVING : Phase.values()[tag],
                in.readLong(),
                in.readVarint(),
                tag >= RECOVERED
                        ? Succession.read(in, tag >= RECOVERED_WITH_HISTORY, tag == RECOVERED_WITH_VERDICTS)
                        : null,
                both == tag ? 0 : in.readVarint());
    }
}
