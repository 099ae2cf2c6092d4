package dev.hawser.server.gateway.hub;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.server.shares.ShareObjects;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** For shares of many shapes and pasts, on a store and on a gateway, compares what the JVM finds alive with what is counted. */
class CountedHeapTest {
    private static final int SAMPLE_BYTES = 3 << 20;

    /** The JVM's own objects come and go meanwhile. */
    private static final int NOISE_BYTES = 32 << 10;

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

    /** It has a JVM to itself, with the wide references of ZGC, and a collector that leaves no garbage behind. */
    @Test
    void noShapeTakesMoreThanItCountsOnAStoreOrAGateway() throws IOException, InterruptedException {
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx512m",
                        "-XX:+UseSerialGC",
                        "-XX:MarkSweepDeadRatio=0",
                        "-XX:-UseTLAB",
                        "-XX:-UseCompressedOops",
                        "-cp",
                        System.getProperty("java.class.path"),
                        CountedHeapTest.class.getName(),
                        System.getProperty("hawser.seeds", "70"))
                .redirectErrorStream(true)
                .start();
        String output = new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(child.waitFor()).as(output).isZero();
    }

    @SuppressWarnings("NullAway") // Nothing here asks how the group is.
    public static void main(String[] arguments) {
        var progress = new GroupProgress(1, null);
        var steps = new RecentSteps(0);
        for (int seed = 0; seed < Integer.parseInt(arguments[0]); seed++) {
            Shape shape = Shape.of(seed);
            List<Key> keys = shape.keys();
            check(
                    "a store",
                    shape,
                    () -> shape.fill(ShareObjects.withLargePages(), keys),
                    share -> ShareObjects.OWN_BYTES + share.heldBytes());
            check(
                    "a gateway",
                    shape,
                    () -> {
                        ShareObjects objects = shape.fill(new ShareObjects(), keys);
                        return writtenOnce(shape.seed % 3 == 0 ? copyOf(objects) : objects, progress, steps);
                    },
                    share -> share.baseBytes() + share.entryBytes());
            check(
                    "a gateway that awaits its copy",
                    shape,
                    () -> awaitingItsCopy(shape, progress, steps),
                    share -> share.baseBytes() + share.entryBytes());
        }
    }

    @ParameterizedTest
    @EnumSource(Order.class)
    void objectsThatHaveShrunkCountLittleMoreThanIfTheyHadAlwaysBeenSmall(Order order) {
        var shape = new Shape(1, 5000, 230, 2000, order, Edit.SHRINK_ALL);

        for (ShareObjects empty : List.of(new ShareObjects(), ShareObjects.withLargePages())) {
            ShareObjects share = shape.fill(empty, shape.keys());
            assertThat(share.heldBytes()).isLessThan(share.leastBytes() / 10 * 14);
        }
    }

    private static ShareObjects copyOf(ShareObjects objects) {
        var copy = new ShareObjects();
        objects.freeze().chunks(64 << 10).forEachRemaining(chunk -> copy.load(new ByteReader(chunk)));
        return copy;
    }

    private static HeldShare held(GroupProgress progress, RecentSteps steps) {
        var tap = new ShareTap(1, progress, 0);
        tap.hold();
        tap.askForObjects();
        return new HeldShare(tap, 0, steps);
    }

    /** Each entry comes in a feed that has others too. */
    private static HeldShare awaitingItsCopy(Shape shape, GroupProgress progress, RecentSteps steps) {
        HeldShare share = held(progress, steps);
        for (int time = 1; time <= shape.count; time++) {
            var out = new ByteWriter();
            new LogEntry(time, new TxId(0, 1, time), Slice.of(new byte[shape.objectBytes])).write(out);
            Slice feed = Slice.of(Arrays.copyOf(out.toArray(), out.size() + 2000));
            share.take(FedEntry.read(time, feed, feed.reader()));
            share.close(time);
        }
        return share;
    }

    private static HeldShare writtenOnce(ShareObjects objects, GroupProgress progress, RecentSteps steps) {
        HeldShare share = held(progress, steps);
        long time = objects.lastWrite();
        share.loaded(objects, new TreeMap<>(Map.of(KeyRange.ALL.from(), 0L)), time);
        share.publish(time);
        assertThat(share.tryAppend(1, time + 1, new Slice(new byte[20], 0, 20))).isTrue();
        share.close(time + 1);
        return share;
    }

    private static <T> void check(String role, Shape shape, Supplier<T> maker, ToLongFunction<T> counter) {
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

        assertThat(measured).as("measured on %s for %s", role, shape).isLessThanOrEqualTo(counted + NOISE_BYTES);
        assertThat(counted)
                .as("counted on %s for %s", role, shape)
                .isLessThanOrEqualTo(3 * measured + 3L * NOISE_BYTES);
    }

    private static long liveBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
