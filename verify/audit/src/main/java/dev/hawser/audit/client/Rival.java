package dev.hawser.audit.client;

import dev.hawser.Hawser;
import dev.hawser.TransactionId;
import dev.hawser.rig.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * Uses the same ids as the rivals in the other processes, at about the same moments. The clock that they share is divided
 * into rounds, and the first to leave an id in a round's file has minted it for all.
 */
final class Rival {
    private static final long ROUND_MILLIS = 200;

    private final Hawser hawser;
    private final Clerk clerk;
    private final Path folder;
    private final long firstRound = nowMillis() / ROUND_MILLIS + 1;

    Rival(Hawser hawser, Clerk clerk, Path folder) throws IOException {
        this.hawser = hawser;
        this.clerk = clerk;
        this.folder = Files.createDirectories(folder);
    }

    /** Mostly joins the next race. Now and then it uses an earlier round's id, whose race is long over. */
    void useAnId(Random dice) {
        long next = nowMillis() / ROUND_MILLIS + 1;
        long round = dice.nextInt(10) == 0 ? dice.nextLong(firstRound, next + 1) : next;
        TransactionId minted = hawser.newTransactionId();
        TransactionId id = agreeOn(round, minted);
        // The minter need not ask for the id's sole use, and would win every race that it started level.
        int lagMillis = dice.nextInt(id.equals(minted) ? 30 : 10);
        Waits.sleepMillis(Math.max(0, round * ROUND_MILLIS + lagMillis - nowMillis()));
        Duration deadline = dice.nextInt(4) == 0 ? Duration.ofMillis(1 + dice.nextInt(40)) : Clerk.USUAL_DEADLINE;
        clerk.runAsRival(dice.nextLong(), id, deadline);
    }

    private TransactionId agreeOn(long round, TransactionId minted) {
        Path agreed = folder.resolve("round-" + round);
        try {
            Path offer = Files.writeString(folder.resolve(minted.toString()), minted.toString());
            try {
                // A link appears whole, and unlike a move it never replaces another.
                Files.createLink(agreed, offer);
                return minted;
            } catch (FileAlreadyExistsException e) {
                return TransactionId.parse(Files.readString(agreed));
            } finally {
                Files.delete(offer);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
