import dev.hawser.kernel.keys.Cursor;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Tree;
import dev.hawser.kernel.keys.TreeEditor;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;

/**
 * Compares ways to keep the versions of a share in a process. See ../client-views.md.
 *
 * <p>java -Xmx6g -XX:+UseSerialGC -cp kernel/target/classes journal/decisions/client/client-views/Versions.java tree|hash|skiplist
 */
public final class Versions {
    private static final int OBJECTS = 12_500;
    private static final int OPERATIONS = 1_000_000;
    private static final SplittableRandom RANDOM = new SplittableRandom(1);
    private static long sink;

    interface Copy {
        void put(Key key, byte[] object);

        void endFrame();

        byte[] get(Key key);

        /** Keeps the current version readable, and returns what keeps it so. */
        Object hold();

        long scanBytes();
    }

    static final class TreeCopy implements Copy {
        private volatile Tree<byte[]> published = Tree.empty();
        private TreeEditor<byte[]> editor;

        public void put(Key key, byte[] object) {
            editor = editor == null ? published.edit() : editor;
            editor.put(key, object);
        }

        public void endFrame() {
            published = editor.freeze();
            editor = null;
        }

        public byte[] get(Key key) {
            return published.get(key);
        }

        public Object hold() {
            return published;
        }

        public long scanBytes() {
            long bytes = 0;
            for (Cursor<byte[]> cursor = published.scan(KeyRange.ALL); cursor.next(); ) {
                bytes += cursor.value().length;
            }
            return bytes;
        }
    }

    /** A map of the newest values, each with undo records that are cut off once no reader can need them. */
    static final class UndoCopy implements Copy {
        private final Map<Key, Version> newest;
        private final ArrayDeque<Version> toTrim = new ArrayDeque<>();
        private volatile long published;
        private long oldestHeld = Long.MAX_VALUE;

        static final class Version {
            long frame;
            byte[] object;
            Version older;
        }

        UndoCopy(Map<Key, Version> newest) {
            this.newest = newest;
        }

        public void put(Key key, byte[] object) {
            var version = new Version();
            version.frame = published + 1;
            version.object = object;
            newest.compute(key, (same, older) -> {
                version.older = older;
                return version;
            });
            if (version.older != null) {
                toTrim.add(version);
            }
        }

        public void endFrame() {
            published++;
            while (!toTrim.isEmpty() && toTrim.peek().frame <= oldestHeld) {
                toTrim.poll().older = null;
            }
        }

        public byte[] get(Key key) {
            Version version = newest.get(key);
            while (version.frame > published) {
                version = version.older;
            }
            return version.object;
        }

        public Object hold() {
            oldestHeld = published;
            return this;
        }

        public long scanBytes() {
            long bytes = 0;
            for (Version version : newest.values()) {
                bytes += version.object.length;
            }
            return bytes;
        }
    }

    public static void main(String[] arguments) {
        Supplier<Copy> kind = switch (arguments[0]) {
            case "tree" -> TreeCopy::new;
            case "hash" -> () -> new UndoCopy(new ConcurrentHashMap<>());
            default -> () -> new UndoCopy(new ConcurrentSkipListMap<>());
        };
        measureMemory(kind);
        for (int shares : new int[] {4, 400}) {
            Copy[] copies = load(kind, shares);
            System.gc();
            for (int perFrame : new int[] {1, 10, 1000}) {
                time(shares + " shares, apply " + perFrame + " a frame", () -> apply(copies, perFrame, OPERATIONS));
            }
            time(shares + " shares, get", () -> {
                for (int i = 0; i < OPERATIONS; i++) {
                    sink += copies[RANDOM.nextInt(shares)].get(key(RANDOM.nextInt(OBJECTS))).length;
                }
            });
            time(shares + " shares, scan", () -> {
                for (int i = 0; i < OPERATIONS / OBJECTS; i++) {
                    sink += copies[RANDOM.nextInt(shares)].scanBytes();
                }
            });
        }
    }

    private static void measureMemory(Supplier<Copy> kind) {
        long empty = liveBytes();
        Copy[] console = load(kind, 4);
        System.out.printf("50,000 objects: %.1f MB%n", (liveBytes() - empty) / 1e6);
        Object[] held = {console[0].hold(), console[1].hold(), console[2].hold(), console[3].hold()};
        for (int millions = 1; millions <= 2; millions++) {
            apply(console, 10, 1_000_000);
            System.out.printf("held over %d million changes: %.1f MB%n", millions, (liveBytes() - empty) / 1e6);
        }
        Reference.reachabilityFence(held);
        Reference.reachabilityFence(console);
    }

    private static Copy[] load(Supplier<Copy> kind, int shares) {
        var copies = new Copy[shares];
        for (int share = 0; share < shares; share++) {
            copies[share] = kind.get();
            for (int i = 0; i < OBJECTS; i++) {
                copies[share].put(key(i), object(i));
            }
            copies[share].endFrame();
        }
        return copies;
    }

    private static void apply(Copy[] copies, int perFrame, int changes) {
        for (int done = 0; done < changes; done += perFrame) {
            Copy copy = copies[RANDOM.nextInt(copies.length)];
            for (int i = 0; i < perFrame; i++) {
                int number = RANDOM.nextInt(OBJECTS);
                copy.put(key(number), object(number));
            }
            copy.endFrame();
        }
    }

    /** As in a yard: 5,500 containers of 256 bytes and 7,000 slots of 32. */
    private static Key key(int number) {
        return Key.of(number < 5_500 ? "containers/" : "slots/").plusLong(number * 2_654_435L);
    }

    private static byte[] object(int number) {
        return new byte[number < 5_500 ? 256 : 32];
    }

    /** Prints CPU time: the best of three rounds for this thread, and their mean for the process with its collector. */
    private static void time(String what, Runnable work) {
        var threads = ManagementFactory.getThreadMXBean();
        var system = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long thread = Long.MAX_VALUE;
        long process = 0;
        for (int round = 0; round < 3; round++) {
            long threadStart = threads.getCurrentThreadCpuTime();
            long processStart = system.getProcessCpuTime();
            work.run();
            thread = Math.min(thread, threads.getCurrentThreadCpuTime() - threadStart);
            process += system.getProcessCpuTime() - processStart;
        }
        System.out.printf("%s: %d ns (process, mean: %d ns)%n", what, thread / OPERATIONS, process / 3 / OPERATIONS);
    }

    private static long liveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
