import dev.hawser.kernel.bytes.*;
import dev.hawser.kernel.objects.*;
import dev.hawser.server.peers.*;
import java.util.*;

/** Sorts steps of 200 entries out for ten hubs, each of which has a fifth of 400 shares. */
public class FeedCost {
    public static void main(String[] arguments) throws Throwable {
        var r = new SplittableRandom(1);
        var filters = new FeedFilter[10];
        Arrays.setAll(filters, i -> new FeedFilter(i, r.ints(90, 1, 401).distinct().sorted().boxed().toList()));
        var steps = new byte[500][];
        Arrays.setAll(steps, i -> { var out = new ByteWriter(); for (int n = 0; n < 200; n++) new LogEntry(1L << 40, new TxId(1L << 62, 1, 1L << 40), Slice.of(new byte[r.nextInt(70, 300)])).write(out.writeVarint(r.nextInt(1, 401))); return out.toArray(); });
        ByteWriter room = new ByteWriter(), parcel = new ByteWriter();
        long best = Long.MAX_VALUE;
        for (int round = 0; round < 200; round++) {
            long start = System.nanoTime();
            for (byte[] step : steps) { var entries = new FeedEntries(step); for (var filter : filters) parcel.rewind().writeSlice(entries.passing(filter, room.clear())); }
            best = Math.min(best, System.nanoTime() - start);
        }
        System.out.println(best / 100_000 + " ns an entry");
    }
}
