package dev.hawser.server.placement;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Knows which of this store's shares are the largest, and which have grown most in the last minute. It ticks on the control loop. */
public final class ShareSizes {
    private static final long LOOK_MICROS = Micros.ofSeconds(2);
    private static final long KEEP_EVERY_MICROS = Micros.ofSeconds(10);
    private static final long MINUTE_MICROS = Micros.ofSeconds(60);
    private static final int LEADERS = 20;

    /** One share, with about how much of a store's heap it takes, and how much more than a minute ago. */
    public record Size(int share, int group, long bytes, long growthBytes) {}

    /** The sizes at one moment, in the order of the shares' ids. */
    private record Look(long atMicros, int[] shares, long[] bytes) {
        long bytesOf(int share) {
            int place = Arrays.binarySearch(shares, share);
            return place < 0 ? 0 : bytes[place];
        }
    }

    /** The looks belong to the slow loop. */
    private static final class OfGroup {
        final Deque<Look> looks = new ArrayDeque<>();
        volatile boolean isAsked;
        volatile List<Size> leaders = List.of();
    }

    private final Loop slowLoop;
    private final LocalReplicas replicas;
    private final Map<Integer, OfGroup> groups = new ConcurrentHashMap<>();
    private long dueMicros = Long.MIN_VALUE;

    public ShareSizes(Loop slowLoop, LocalReplicas replicas) {
        this.slowLoop = slowLoop;
        this.replicas = replicas;
    }

    public void tick(long nowMicros) {
        if (nowMicros < dueMicros) {
            return;
        }
        dueMicros = nowMicros + LOOK_MICROS;
        // To a replica that is catching up, all shares would seem to grow.
        Map<Integer, LocalReplica> current = replicas.caughtUpVoters();
        groups.keySet().retainAll(current.keySet());
        current.forEach((number, replica) -> {
            OfGroup group = groups.computeIfAbsent(number, unused -> new OfGroup());
            if (!group.isAsked) {
                group.isAsked = true;
                replica.ask(GroupService::bytesByShare, slowLoop, bytes -> take(number, group, nowMicros, bytes));
            }
        });
    }

    private static void take(int number, OfGroup group, long nowMicros, Map<Integer, Long> bytes) {
        Deque<Look> looks = group.looks;
        if (looks.isEmpty() || nowMicros - looks.getLast().atMicros >= KEEP_EVERY_MICROS) {
            int[] shares = bytes.keySet().stream().mapToInt(id -> id).sorted().toArray();
            looks.add(new Look(
                    nowMicros,
                    shares,
                    Arrays.stream(shares)
                            .mapToLong(id -> bytes.getOrDefault(id, 0L))
                            .toArray()));
        }
        looks.removeIf(look -> nowMicros - look.atMicros > MINUTE_MICROS);
        Look oldest = looks.getFirst();
        List<Size> all = new ArrayList<>();
        bytes.forEach((share, size) -> all.add(new Size(share, number, size, size - oldest.bytesOf(share))));
        group.leaders = leadersOf(all, LEADERS);
        group.isAsked = false;
    }

    /** Returns so many of the largest, and so many of those that have grown most. */
    public static List<Size> leadersOf(Collection<Size> sizes, int count) {
        return Stream.concat(
                        sizes.stream()
                                .filter(size -> size.growthBytes > 0)
                                .sorted(Comparator.comparingLong(size -> -size.growthBytes))
                                .limit(count),
                        sizes.stream()
                                .sorted(Comparator.comparingLong(size -> -size.bytes))
                                .limit(count))
                .distinct()
                .toList();
    }

    /** Any thread may ask. */
    public List<Size> leaders() {
        return leadersOf(
                new TreeMap<>(groups)
                        .values().stream()
                                .flatMap(group -> group.leaders.stream())
                                .toList(),
                LEADERS);
    }
}
