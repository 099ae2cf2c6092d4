package dev.hawser.torture.workload;

import dev.hawser.ReadContext;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.checker.history.ListId;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The lists of one run. A read costs as much as its list is long, so every share gets new lists each second. They are
 * named by the machine's monotonic clock, which lets the processes agree on them without talking.
 *
 * @param run what the names of the run's shares start with
 */
public record Lists(String run) {
    private static final int SHARES = 12;
    private static final int LISTS_PER_SECOND = 3;

    /** Older lists stay in use for a while, so that transactions meet what a fault has left in doubt. */
    private static final int LINGER_SECONDS = 15;

    /** A list as it is stored. */
    public record Values(List<Long> values) {}

    public List<String> shares() {
        return IntStream.range(0, SHARES).mapToObj(number -> run + "/" + number).toList();
    }

    /** Returns every list of a share that can have been in use since an instant. */
    public static List<ListId> usedSince(long sinceNanos, String share) {
        List<ListId> lists = new ArrayList<>();
        for (long second = second(sinceNanos) - LINGER_SECONDS; second <= second(System.nanoTime()); second++) {
            for (int number = 0; number < LISTS_PER_SECOND; number++) {
                lists.add(list(share, second, number));
            }
        }
        return lists;
    }

    /** Picks lists that are in use, perhaps fewer than asked for, and none twice. */
    static List<ListId> pick(int count, List<String> shares, RandomGenerator random) {
        Set<ListId> lists = new LinkedHashSet<>();
        for (int i = 0; i < count && !shares.isEmpty(); i++) {
            int secondsOld = random.nextInt(5) == 0 ? random.nextInt(LINGER_SECONDS) : 0;
            String share = shares.get(random.nextInt(shares.size()));
            lists.add(list(share, second(System.nanoTime()) - secondsOld, random.nextInt(LISTS_PER_SECOND)));
        }
        return List.copyOf(lists);
    }

    public static SharedMap<String, Values> in(Share share) {
        return share.map("lists", Values.class);
    }

    public static List<Long> read(ReadContext context, SharedMap<String, Values> lists, ListId list) {
        Values stored = lists.get(context, list.key());
        return stored == null ? List.of() : stored.values();
    }

    private static ListId list(String share, long second, int number) {
        return new ListId(share, second + "." + number);
    }

    private static long second(long nanos) {
        return TimeUnit.NANOSECONDS.toSeconds(nanos);
    }
}
