import dev.hawser.Feed;
import dev.hawser.FeedBatch;
import dev.hawser.FeedCommit;
import dev.hawser.Hawser;

/** Reads a cluster's whole history several times, and prints each rate. Run it with the distribution's jars: CatchUp.java ADDRESSES ROUNDS. */
public class CatchUp {
    public static void main(String[] arguments) {
        try (Hawser hawser = Hawser.connect(arguments[0])) {
            for (int round = Integer.parseInt(arguments[1]); round > 0; round--) {
                Feed feed = hawser.feed("catch-up", "*");
                long startNanos = System.nanoTime();
                long commits = 0;
                long changes = 0;
                FeedBatch batch;
                do {
                    batch = feed.next();
                    for (FeedCommit commit : batch.commits()) {
                        commits++;
                        changes += commit.changes().size();
                    }
                } while (!batch.isCaughtUp());
                double seconds = (System.nanoTime() - startNanos) / 1e9;
                System.out.printf("%,d commits with %,d changes at %,.0f commits/s%n", commits, changes, commits / seconds);
            }
        }
    }
}
