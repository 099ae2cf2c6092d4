import dev.hawser.client.copy.ContentsEditor;
import dev.hawser.client.copy.Contents;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Prefetch;
import dev.hawser.kernel.keys.Tree;
import dev.hawser.kernel.keys.TreeEditor;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;

/**
 * What it costs to keep many cold copies of a share up to date, the collector's threads included.
 *
 * <pre>java -Xms4g -Xmx4g -cp 'cli/target/hawser-VERSION/hawser-VERSION/lib/*' journal/decisions/client/client-views/Copies.java packed</pre>
 */
public class Copies {
    static final int COPIES = 400;
    static final int CONTAINERS = 5_500;
    static final int SLOTS = 7_000;
    static final int CHANGES_PER_FRAME = 6;
    static final int FRAMES = 1_500_000;
    static final Random RANDOM = new Random(1);

    interface Copy {
        void load(Slice puts);

        /** Applies the changes, and publishes a version. */
        void apply(Slice changes);

        byte[] get(Key key);
    }

    /** The earlier design: a copy-on-write tree with an array for each object. */
    static class OnHeapTree implements Copy {
        volatile Tree<byte[]> latest = Tree.empty();

        public void load(Slice puts) {
            apply(puts);
        }

        public void apply(Slice encoded) {
            List<Change> changes = decode(encoded);
            TreeEditor<byte[]> editor = latest.edit();
            var prefetch = new Prefetch<byte[]>(object -> object);
            changes.forEach(change -> prefetch.add(editor, change.key(), true));
            prefetch.finish();
            changes.forEach(change -> editor.update(change.key(), change::applyTo));
            latest = editor.freeze();
        }

        public byte[] get(Key key) {
            return latest.get(key);
        }
    }

    /** The product. */
    static class Packed implements Copy {
        final ContentsEditor editor = new ContentsEditor(Pages.EMPTY, RANDOM.nextLong(), task -> {});
        volatile Contents latest;

        public void load(Slice puts) {
            editor.applyInBulk(puts);
        }

        public void apply(Slice changes) {
            editor.apply(changes);
            latest = editor.freeze();
        }

        public byte[] get(Key key) {
            return latest.get(key);
        }
    }

    /** Packed pages without a tail. */
    static class PagesAlone extends Packed {
        public void apply(Slice changes) {
            editor.applyInBulk(changes);
            latest = editor.freeze();
        }
    }

    /**
     * The tree, with its values appended to blocks outside the heap. Snapshots need no closing, so a block is freed by the
     * collector, once no handle points to it. Sparse blocks are not compacted, which flatters its time.
     */
    static class OffHeapValues implements Copy {
        record Handle(ByteBuffer block, int offset, int length) {
            byte[] read() {
                byte[] object = new byte[length];
                block.get(offset, object);
                return object;
            }
        }

        volatile Tree<Handle> latest = Tree.empty();
        ByteBuffer block = ByteBuffer.allocateDirect(0);

        public void load(Slice puts) {
            apply(puts);
        }

        public void apply(Slice encoded) {
            List<Change> changes = decode(encoded);
            TreeEditor<Handle> editor = latest.edit();
            var prefetch = new Prefetch<Handle>(handle -> Fields.NONE);
            changes.forEach(change -> prefetch.add(editor, change.key(), true));
            prefetch.finish();
            for (Change change : changes) {
                editor.update(change.key(), old -> store(change.applyTo(old == null ? null : old.read())));
            }
            latest = editor.freeze();
        }

        Handle store(byte[] object) {
            if (block.remaining() < object.length) {
                block = ByteBuffer.allocateDirect(64 << 10);
            }
            block.put(object);
            return new Handle(block, block.position() - object.length, object.length);
        }

        public byte[] get(Key key) {
            return latest.get(key).read();
        }
    }

    /** Overwrites values outside the heap in place. It has no snapshots at all, and only shows what they cost. */
    static class OffHeapInPlace extends OffHeapValues {
        public void load(Slice puts) {
            super.apply(puts);
        }

        public void apply(Slice encoded) {
            List<Change> changes = decode(encoded);
            var prefetch = new Prefetch<Handle>(handle -> Fields.NONE);
            changes.forEach(change -> prefetch.add(latest, change.key(), true));
            prefetch.finish();
            for (Change change : changes) {
                Handle handle = latest.get(change.key());
                handle.block.put(handle.offset, change.applyTo(handle.read()));
            }
        }
    }

    public static void main(String[] arguments) {
        Map<String, IntFunction<Copy>> kinds = Map.of(
                "tree", i -> new OnHeapTree(),
                "packed", i -> new Packed(),
                "pages-alone", i -> new PagesAlone(),
                "off-heap", i -> new OffHeapValues(),
                "in-place", i -> new OffHeapInPlace());
        Slice puts = puts();
        Copy[] copies = new Copy[COPIES];
        for (int i = 0; i < COPIES; i++) {
            copies[i] = kinds.get(arguments[0]).apply(i);
            copies[i].load(puts);
        }
        Slice[] frames = new Slice[20_011];
        java.util.Arrays.setAll(frames, i -> frame());
        applyFrames(copies, frames, FRAMES / 3);

        var threads = ManagementFactory.getThreadMXBean();
        long own = threads.getCurrentThreadCpuTime();
        long all = processNanos();
        applyFrames(copies, frames, FRAMES);
        double changes = (double) FRAMES * CHANGES_PER_FRAME;
        double ownNanos = (threads.getCurrentThreadCpuTime() - own) / changes;
        double allNanos = (processNanos() - all) / changes;

        long start = threads.getCurrentThreadCpuTime();
        long bytes = 0;
        for (int i = 0; i < 1_000_000; i++) {
            bytes += copies[i % COPIES].get(i % 2 == 0 ? key("containers", pick(CONTAINERS)) : key("slots", pick(SLOTS))).length;
        }
        double getNanos = (threads.getCurrentThreadCpuTime() - start) / 1e6;
        System.gc();
        long direct = ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream().mapToLong(BufferPoolMXBean::getMemoryUsed).sum();
        System.out.printf("%s: change %.0f ns, with the collector %.0f ns; get %.0f ns; heap %d MB, outside %d MB (%d)%n",
                arguments[0], ownNanos, allNanos, getNanos,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20, direct >> 20, bytes / copies.length);
    }

    static void applyFrames(Copy[] copies, Slice[] frames, int count) {
        for (int i = 0; i < count; i++) {
            copies[i % COPIES].apply(frames[RANDOM.nextInt(frames.length)]);
        }
    }

    static Slice puts() {
        var out = new ByteWriter();
        for (int i = 0; i < CONTAINERS; i++) {
            new Change.Put(key("containers", i), Fields.merge(field("payload", 224), field("status", 32))).write(out);
        }
        for (int i = 0; i < SLOTS; i++) {
            new Change.Put(key("slots", i), Fields.merge(field("container", 4), field("payload", 28))).write(out);
        }
        return out.toSlice();
    }

    static Slice frame() {
        var out = new ByteWriter();
        for (int i = 0; i < CHANGES_PER_FRAME / 2; i++) {
            new Change.Patch(key("containers", pick(CONTAINERS)), field("status", 32)).write(out);
            new Change.Patch(key("slots", pick(SLOTS)), field("container", 4)).write(out);
        }
        return out.toSlice();
    }

    /** Half the picks go to a tenth of the keys. */
    static int pick(int count) {
        return RANDOM.nextBoolean() ? RANDOM.nextInt(count) : RANDOM.nextInt(count / 10) * 10;
    }

    static Key key(String collection, int number) {
        return Key.of(collection).plusLong(number);
    }

    static byte[] field(String name, int bytes) {
        byte[] value = new byte[bytes];
        RANDOM.nextBytes(value);
        return Fields.of(name, value);
    }

    static List<Change> decode(Slice encoded) {
        List<Change> changes = new ArrayList<>();
        for (ByteReader in = encoded.reader(); in.hasMore(); ) {
            changes.add(Change.read(in));
        }
        return changes;
    }

    static long processNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
