import dev.hawser.*;
import java.nio.file.*;
import java.util.*;

/** Keeps its own position, often gives up in the middle of a batch, and opens the feed again. Ends once "end" exists and it has caught up. */
public class Consume {
    public record Box(String by, String pad) {}
    static String show(FeedChange c, boolean after) {
        if (c.kind() == FeedChange.Kind.COUNTER) return "" + (after ? c.after(Long.class) : c.before(Long.class));
        Box b = after ? c.after(Box.class) : c.before(Box.class);
        return b == null ? "-" : b.by;
    }
    public static void main(String[] a) throws Exception {
        Hawser h = Hawser.connect(a[0]);
        String at = null;
        var r = new Random();
        again: while (true) try {
            boolean last = Files.exists(Path.of("end"));
            Feed feed = h.feed("java", "yard/*");
            if (at != null) feed.seek(at);
            do {
                FeedBatch batch = feed.next();
                for (FeedCommit c : batch.commits()) {
                    var line = new StringBuilder(c.position() + " " + (c.label().isEmpty() ? "-" : c.label()));
                    for (FeedChange x : c.changes()) line.append(" " + x.share() + "|" + x.collection() + "|" + (x.collection().equals("q") ? "" : x.key()) + "|" + show(x, false) + "|" + show(x, true));
                    c.deletedShares().forEach(s -> line.append(" " + s));
                    System.out.println(line);
                    at = c.position();
                    if (r.nextInt(2000) == 0) continue again;
                }
                feed.acknowledge(at = batch.position());
                if (last && batch.isCaughtUp()) System.exit(0);
            } while (last || !Files.exists(Path.of("end")));
        } catch (NotRetainedException e) {
            System.out.println((at = e.oldestPosition()) + " GAP");
        } catch (HawserException e) { System.err.println(e); Thread.sleep(300); }
    }
}
