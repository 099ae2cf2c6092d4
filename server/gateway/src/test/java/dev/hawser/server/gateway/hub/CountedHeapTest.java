package dev.hawser.server.gateway.hub;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.server.shares.ShareObjects;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** For shares of many shapes and pasts, on a store and on a gateway, compares what the JVM finds alive with what is counted. */
class CountedHeapTest {
    private static final int SAMPLE_BYTES = 6 << 20;

    /** The JVM's own objects come and go meanwhile. */
    private static final int NOISE_BYTES = 256 << 10;

    private enum Order {
        RISING,
        FALLING,
        RANDOM,
        RISING_UNDER_FALLING_PREFIXES
    }

    private enum Edit {
        NONE,
        SHRINK_EACH_AT_ONCE,
        SHRINK_ALL,
        GROW_ALL,
        DELETE_MOST,
        DELETE_MOST_AND_FORGET,
        DELETE_ALL_AND_FORGET
    }

    private record Shape(int seed, int count, int keyBytes, int objectBytes, Order order, Edit edit) {
        static Shape of(int seed) {
            var random = new Random(seed * 0x9E3779B97F4A7C15L);
            return new Shape(
                    seed,
                    List.of(1, 2, 5, 40, 700, 5000).get(random.nextInt(6)),
                    List.of(12, 30, 230, 900).get(random.nextInt(4)),
                    List.of(4, 60, 400, 1500, 2040, 2100).get(random.nextInt(6)),
                    Order.values()[random.nextInt(Order.values().length)],
                    Edit.values()[seed % Edit.values().length]);
        }

        /** Keys differ early, so that a tree saves nothing by their prefixes. */
        List<Key> keys() {
            var random = new Random(seed);
            List<Key> keys = new ArrayList<>();
            for (int i = 0; i < count; i++) {
                int number = switch (order) {
                    case RISING, RANDOM -> i;
                    case FALLING -> count - i;
                    case RISING_UNDER_FALLING_PREFIXES -> (count - i / 3) * 3 + i % 3;
                };
                keys.add(Key.of("%08d".formatted(number) + "x".repeat(keyBytes - 8)));
            }
            if (order == Order.RANDOM) {
                Collections.shuffle(keys, random);
            }
            return keys;
        }

        ShareObjects fill(ShareObjects share, List<Key> keys) {
            byte[] usual = new byte[objectBytes];
            byte[] small = new byte[4];
            long time = 0;
            for (Key key : keys) {
                share.apply(new Change.Put(key, edit == Edit.GROW_ALL ? small : usual), ++time);
                if (edit == Edit.SHRINK_EACH_AT_ONCE) {
                    share.apply(new Change.Put(key, small), ++time);
                }
            }
            for (int i = 0; i < keys.size(); i++) {
                Key key = keys.get(i);
                switch (edit) {
                    case NONE, SHRINK_EACH_AT_ONCE -> {}
                    case SHRINK_ALL -> share.apply(new Change.Put(key, small), ++time);
                    case GROW_ALL -> share.apply(new Change.Put(key, usual), ++time);
                    case DELETE_MOST, DELETE_MOST_AND_FORGET, DELETE_ALL_AND_FORGET -> {
                        if (i % 20 != 0 || edit == Edit.DELETE_ALL_AND_FORGET) {
                            share.apply(new Change.Delete(key), ++time);
                        }
                    }
                }
            }
            share.forgetDeletesThrough(edit == Edit.DELETE_MOST ? 0 : time);
            return share;
        }
    }

    static List<Shape> shapes() {
        return IntStream.range(0, Integer.getInteger("hawser.seeds", 28))
                .mapToObj(Shape::of)
                .toList();
    }

    @ParameterizedTest
    @MethodSource("shapes")
    void aStoreTakesNoMoreThanItCounts(Shape shape) throws JMException {
        List<Key> keys = shape.keys();

        check(
                shape,
                () -> shape.fill(ShareObjects.withLargePages(), keys),
                share -> ShareObjects.OWN_BYTES + share.heldBytes());
    }

    @ParameterizedTest
    @MethodSource("shapes")
    @SuppressWarnings("NullAway") // Nothing here asks how the group is.
    void aGatewayTakesNoMoreThanItCounts(Shape shape) throws JMException {
        List<Key> keys = shape.keys();
        var progress = new GroupProgress(1, null);
        var steps = new RecentSteps(0);

        check(
                shape,
                () -> {
                    ShareObjects objects = shape.fill(new ShareObjects(), keys);
                    return writtenOnce(shape.seed % 3 == 0 ? copyOf(objects) : objects, progress, steps);
                },
                share -> share.baseBytes() + share.entryBytes());
    }

    private static ShareObjects copyOf(ShareObjects objects) {
        var copy = new ShareObjects();
        objects.freeze().chunks(64 << 10).forEachRemaining(chunk -> copy.load(new ByteReader(chunk)));
        return copy;
    }

    private static HeldShare writtenOnce(ShareObjects objects, GroupProgress progress, RecentSteps steps) {
        var tap = new ShareTap(1, progress, 0);
        tap.hold();
        tap.askForObjects();
        var share = new HeldShare(tap, 0, steps);
        long time = objects.lastWrite();
        share.loaded(objects, new TreeMap<>(Map.of(KeyRange.ALL.from(), 0L)), time);
        share.publish(time);
        assertThat(share.tryAppend(1, time + 1, new Slice(new byte[20], 0, 20))).isTrue();
        share.close(time + 1);
        return share;
    }

    private static <T> void check(Shape shape, Supplier<T> maker, ToLongFunction<T> counter) throws JMException {
        long writtenBytes = 2000 + (long) shape.count * (100 + shape.keyBytes + shape.objectBytes);
        List<T> shares = new ArrayList<>();
        // The first one loads the classes.
        assertThat(counter.applyAsLong(maker.get())).isPositive();
        long before = liveBytes();
        for (long bytes = 0; bytes < SAMPLE_BYTES; bytes += writtenBytes) {
            shares.add(maker.get());
        }
        long measured = liveBytes() - before;
        long counted = shares.stream().mapToLong(counter).sum();

        assertThat(measured).as("measured").isLessThanOrEqualTo(counted + NOISE_BYTES);
        assertThat(counted).as("counted").isLessThanOrEqualTo(3 * measured + 3L * NOISE_BYTES);
    }

    /** The last line of the histogram ends with the size of all objects that a full collection has left. */
    private static long liveBytes() throws JMException {
        String histogram = ((String) ManagementFactory.getPlatformMBeanServer()
                        .invoke(
                                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                                "gcClassHistogram",
                                new Object[] {new String[0]},
                                new String[] {String[].class.getName()}))
                .strip();
        return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
    }
}
