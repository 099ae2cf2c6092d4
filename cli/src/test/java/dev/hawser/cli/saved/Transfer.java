package dev.hawser.cli.saved;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.Snapshot;
import dev.hawser.Transaction;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * One transaction of the load. It reads and writes a stock in each of two yards, so transfers conflict, and it leaves its number in both.
 * The yards thus show which transfers have committed, whether each is whole, and whether any was applied twice.
 */
record Transfer(int number, int from, int to) {
    static final List<String> YARDS =
            IntStream.range(0, 8).mapToObj(yard -> "yard/" + yard).toList();

    private static final int STOCKS = 50;

    /** What a yard holds. The receipts and the arrivals are sorted. */
    record Yard(List<Integer> receipts, List<Integer> arrivals, Map<Integer, Long> stocks, long departures) {
        static Yard in(Snapshot snapshot, Share share) {
            return new Yard(
                    share.set("receipts", Integer.class).elements(snapshot),
                    share.queue("arrivals", Integer.class).values(snapshot).stream()
                            .sorted()
                            .toList(),
                    share.map("stocks", Integer.class, Long.class).entries(snapshot),
                    share.counter("departures").get(snapshot));
        }

        static Yard after(List<Transfer> transfers, int yard) {
            List<Transfer> here = transfers.stream()
                    .filter(each -> each.from == yard || each.to == yard)
                    .toList();
            Map<Integer, Long> stocks = new TreeMap<>();
            here.forEach(each ->
                    stocks.merge(each.number % STOCKS, each.to == yard ? each.number : (long) -each.number, Long::sum));
            return new Yard(
                    here.stream().map(Transfer::number).sorted().toList(),
                    here.stream()
                            .filter(each -> each.to == yard)
                            .map(Transfer::number)
                            .sorted()
                            .toList(),
                    stocks,
                    here.stream().filter(each -> each.from == yard).count());
        }
    }

    static Transfer numbered(int number) {
        int from = number % YARDS.size();
        int distance = 1 + number / YARDS.size() % (YARDS.size() - 1);
        return new Transfer(number, from, (from + distance) % YARDS.size());
    }

    static List<Yard> found(Hawser hawser) {
        List<Share> yards = hawser.open(YARDS);
        Snapshot snapshot = hawser.snapshot();
        return yards.stream().map(yard -> Yard.in(snapshot, yard)).toList();
    }

    static List<Yard> expectedAfter(List<Transfer> committed) {
        return IntStream.range(0, YARDS.size())
                .mapToObj(yard -> Yard.after(committed, yard))
                .toList();
    }

    void run(Transaction tx, List<Share> yards) {
        book(tx, yards.get(from), -number);
        book(tx, yards.get(to), number);
        yards.get(from).counter("departures").add(tx, 1);
        yards.get(to).queue("arrivals", Integer.class).append(tx, number);
    }

    private void book(Transaction tx, Share yard, long amount) {
        var stocks = yard.map("stocks", Integer.class, Long.class);
        stocks.put(tx, number % STOCKS, Objects.requireNonNullElse(stocks.get(tx, number % STOCKS), 0L) + amount);
        yard.set("receipts", Integer.class).add(tx, number);
    }
}
