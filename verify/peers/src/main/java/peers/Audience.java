package peers;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;

/** The subscribers of MOVE+WATCH. Shares are dealt from a shuffled deck, so that each is followed equally often. */
final class Audience {
    private static final int SUBSCRIBERS = 100;
    private static final int FOLLOWED = 8;
    private static final int CONVERGE_SECONDS = 60;

    private final Recorder lagMicros = new Recorder(3);
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final List<AutoCloseable> feeds = new ArrayList<>();
    private long seenPerSecond;

    static Audience ofWatchers(Peer peer, Map<Integer, byte[]> rows) throws Exception {
        return new Audience(peer, rows, SUBSCRIBERS, FOLLOWED);
    }

    /** Makes one live copy of all shares, as Hawser's {@code moves} has. */
    static Audience ofOneCopy(Peer peer, Map<Integer, byte[]> rows) throws Exception {
        return new Audience(peer, rows, 1, Yard.SHARES);
    }

    private Audience(Peer peer, Map<Integer, byte[]> rows, int count, int followed) throws Exception {
        List<Integer> deck =
                new ArrayList<>(IntStream.range(0, Yard.SHARES).boxed().toList());
        Random random = new Random(1);
        for (int i = 0; i < count; i++) {
            int at = i * followed % Yard.SHARES;
            if (at == 0) Collections.shuffle(deck, random);
            int[] shares = deck.subList(at, at + followed).stream()
                    .mapToInt(share -> share)
                    .toArray();
            Subscriber subscriber = new Subscriber(shares, rows, lagMicros);
            subscribers.add(subscriber);
            feeds.add(peer.subscribe(shares, subscriber::apply));
        }
    }

    /** Lets the measured time pass. */
    void measure() throws InterruptedException {
        lagMicros.reset();
        long seenBefore = sum(Subscriber::movesSeen);
        TimeUnit.SECONDS.sleep(Crew.MEASURED_SECONDS);
        seenPerSecond = (sum(Subscriber::movesSeen) - seenBefore) / Crew.MEASURED_SECONDS;
    }

    /** Waits for the copies to match the final rows, ends the feeds, and says what was seen. */
    String finish(Map<Integer, byte[]> rows) throws Exception {
        long converged = 0;
        for (int second = 0; second < CONVERGE_SECONDS && converged < subscribers.size(); second++) {
            TimeUnit.SECONDS.sleep(1);
            converged = sum(one -> one.staleKeys(rows) == 0 ? 1 : 0);
        }
        long staleKeys = sum(one -> one.staleKeys(rows));
        for (AutoCloseable feed : feeds) feed.close();
        return String.format(
                "seen/s=%d %s movesSeen=%d inTwo=%d inNone=%d wentBack=%d converged=%d staleKeys=%d",
                seenPerSecond,
                Latencies.inMillis("visible.", lagMicros.getIntervalHistogram()),
                sum(Subscriber::movesSeen),
                sum(one -> one.inTwo),
                sum(one -> one.inNone),
                sum(one -> one.wentBack),
                converged,
                staleKeys);
    }

    private long sum(ToLongFunction<Subscriber> figure) {
        return subscribers.stream().mapToLong(figure).sum();
    }
}
