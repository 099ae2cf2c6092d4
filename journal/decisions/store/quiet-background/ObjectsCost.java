import dev.hawser.kernel.bytes.*;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.keys.*;
import dev.hawser.kernel.objects.*;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.shares.*;
import java.lang.management.ManagementFactory;
import java.net.*;
import java.nio.file.*;
import java.util.*;
import java.util.function.*;

/**
 * The objects' thread alone, on the port's data and ordinary mix. Several builds take turns in one JVM.
 * Each argument is a class path, or "slab:" and one, for a bare hash index over a slab, which has neither order, versions nor remembered deletes.
 */
public class ObjectsCost {
    static final int YARDS = 360, BATCH = 128;

    public static void main(String[] paths) throws Exception {
        List<Consumer<byte[]>> stores = new ArrayList<>();
        for (String path : paths) {
            List<URL> urls = new ArrayList<>();
            for (String part : (path.replace("slab:", "") + ":" + System.getProperty("own")).split(":")) {
                urls.add(Path.of(part).toUri().toURL());
                try (var jars = Files.list(Path.of(part))) { for (Path jar : jars.toList()) if (jar.toString().contains("/hawser-")) urls.add(jar.toUri().toURL()); }
            }
            var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
            stores.add((Consumer<byte[]>) loader.loadClass(path.startsWith("slab:") ? "ObjectsCost$Slab" : "ObjectsCost$Pages").getConstructor().newInstance());
        }
        var port = new Port();
        for (int y = 0; y < YARDS; y++) { byte[] all = port.load(y); stores.forEach(s -> s.accept(all)); }
        var clock = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        for (int round = 0; round < Integer.getInteger("rounds", 6); round++) {
            long[] nanos = new long[paths.length], bytes = new long[paths.length];
            int turns = 600;
            for (int turn = 0; turn < turns; turn++) {
                byte[][] batches = new byte[16][];
                Arrays.setAll(batches, i -> port.batch());
                for (int k = 0; k < paths.length; k++) {
                    int i = (k + turn) % paths.length;
                    long t = clock.getCurrentThreadCpuTime(), b = clock.getCurrentThreadAllocatedBytes();
                    for (byte[] batch : batches) stores.get(i).accept(batch);
                    nanos[i] += clock.getCurrentThreadCpuTime() - t; bytes[i] += clock.getCurrentThreadAllocatedBytes() - b;
                }
            }
            for (int i = 0; i < paths.length; i++) System.out.printf("%5d ns %4d B | ", nanos[i] / turns / 16 / BATCH, bytes[i] / turns / 16 / BATCH);
            System.out.println();
        }
    }

    static class Port {
        final SplittableRandom r = new SplittableRandom(1);
        final int[][] held = new int[YARDS][7000];
        final ByteWriter out = new ByteWriter(), changes = new ByteWriter();
        long time = 1_000_000;

        static Key key(String name, int n) { return Key.wrap(new ByteWriter().writeRaw(name.getBytes()).writeByte(2).writeByte(131).writeByte(n >> 16).writeByte(n >> 8).writeByte(n).toArray()); }
        static byte[] fields(Object... f) { var w = new ByteWriter(); for (int i = 0; i < f.length; i += 2) w.writeString((String) f[i]).writeBytes((byte[]) f[i + 1]); return w.toArray(); }
        byte[] container(int place) { return fields("payload", new byte[221], "place", Values.ofLong(place), "status", new byte[25], "tally", Values.ofLong(r.nextInt(1 << 24))); }
        void slot(int y, int s, int c) { held[y][s] = c; new Change.Put(key("slots", s), fields("container", Values.ofLong(c), "payload", new byte[29])).write(changes); }
        void entry(int y) { new LogEntry(time, new TxId(0, 1, time), changes.toSlice()).write(out.writeVarint(y)); changes.rewind(); }
        int pick() { return 10 * r.nextInt(700) + (r.nextBoolean() ? 0 : r.nextInt(1, 10)); }

        byte[] load(int y) {
            for (int s = 0; s < 7000; s++) if (s * 11 % 14 < 11) new Change.Put(key("containers", y * 10000 + s), container(y * 10000 + s)).write(changes);
            for (int s = 0; s < 7000; s++) slot(y, s, s * 11 % 14 < 11 ? y * 10000 + s : -1);
            entry(y);
            return out.takeArray();
        }

        byte[] batch() {
            for (int n = 0; n < BATCH; n++) {
                time += 16;
                int y = r.nextInt(8) < 3 ? 5 * r.nextInt(YARDS / 5) : r.nextInt(YARDS), kind = r.nextInt(60), a, b;
                int z = kind < 46 ? y : (y + r.nextInt(1, 4)) % YARDS;
                if (kind < 31) {
                    do a = pick(); while (held[y][a] < 0);
                    new Change.Patch(key("containers", held[y][a]), fields("status", new byte[25], "tally", Values.ofLong(r.nextInt(1 << 24)))).write(changes);
                    entry(y);
                    continue;
                }
                do { a = pick(); b = pick(); } while (held[y][a] < 0 == held[z][b] < 0);
                if (held[y][a] < 0) { int t = y; y = z; z = t; t = a; a = b; b = t; }
                int c = held[y][a];
                slot(y, a, -1);
                if (y != z) { new Change.Delete(key("containers", c)).write(changes); entry(y); }
                slot(z, b, c);
                (y != z ? new Change.Put(key("containers", c), container(z * 10000 + b)) : new Change.Patch(key("containers", c), fields("place", Values.ofLong(z * 10000 + b), "tally", Values.ofLong(r.nextInt(1 << 24))))).write(changes);
                entry(z);
            }
            return out.takeArray();
        }
    }

    public static class Pages implements Consumer<byte[]> {
        final IntMap<ShareObjects> shares = new IntMap<>();
        final ChangeQueue queue = new ChangeQueue(shares::get);
        final ByteWriter history = new ByteWriter();
        long time, forgotAt;

        public Pages() throws Exception {
            for (int y = 0; y < YARDS; y++) try { shares.put(y, (ShareObjects) ShareObjects.class.getMethod("withLargePages").invoke(null)); } catch (NoSuchMethodException old) { shares.put(y, new ShareObjects()); }
            queue.observeWith((share, at, change, object) -> { time = at; HistoryRecord.addChange(history, share, change, object); });
        }

        public void accept(byte[] batch) {
            for (var in = new ByteReader(batch); in.hasMore(); ) queue.addEntry(in);
            queue.flush();
            history.rewind();
            if (time - forgotAt > 1_000_000) { forgotAt = time; shares.values().forEach(s -> s.forgetDeletesThrough(time - 60_000_000)); }
        }
    }

    public static class Slab implements Consumer<byte[]> {
        final byte[] slab = new byte[1_100_000_000];
        final long[] index = new long[1 << 23];
        final ArrayDeque<Integer> free = new ArrayDeque<>();
        final ChangeCursor[] changes = new ChangeCursor[128];
        final int[] hashes = new int[128], shares = new int[128], found = new int[128];
        final Workpiece object = new Workpiece();
        final ByteWriter history = new ByteWriter();
        final java.nio.ByteBuffer words = java.nio.ByteBuffer.wrap(slab);
        int end = 8, count, sum;

        public Slab() { Arrays.setAll(changes, i -> new ChangeCursor()); }

        public void accept(byte[] batch) {
            for (var in = new ByteReader(batch); in.hasMore(); ) {
                int share = in.readInt();
                LogEntry.readTime(in);
                for (int next = in.skipBytes(); next < in.position(); ) {
                    if (count == 128) flush();
                    ChangeCursor c = changes[count].moveTo(batch, next, in.position());
                    shares[count] = share;
                    hashes[count++] = KeyHash.of(batch, c.keyStart(), c.keyEnd()) + share * 0x9E3779B9;
                    next = c.end();
                }
            }
            flush();
            history.rewind();
        }

        int place(int i, boolean exact) {
            ChangeCursor c = changes[i];
            for (int p = hashes[i] >>> 9; ; p = (p + 1) & (index.length - 1)) {
                int at = (int) index[p];
                if (index[p] == 0 || (index[p] >> 32 == hashes[i] && (!exact || (words.getShort(at) == shares[i]
                        && Bytes.compare(slab, at + 16, at + 16 + slab[at + 2], c.array(), c.keyStart(), c.keyEnd()) == 0)))) return p;
            }
        }

        void flush() {
            for (int i = 0; i < count; i++) sum += index[hashes[i] >>> 9];
            for (int i = 0; i < count; i++) found[i] = (int) index[place(i, false)];
            for (int i = 0; i < count; i++) { int step = changes[i].keyEnd() - changes[i].keyStart() > 12 ? 64 : 16, at = found[i]; sum += slab[at] + slab[at + step] + slab[at + 2 * step] + slab[at + 3 * step] + slab[at + 4 * step] + slab[at + 5 * step]; }
            for (int i = 0; i < count; i++) {
                ChangeCursor c = changes[i];
                int p = place(i, true), at = (int) index[p], key = c.keyEnd() - c.keyStart();
                if (at == 0) object.setAbsent(); else object.set(slab, at + 16 + key, at + 16 + key + words.getShort(at + 4));
                HistoryRecord.addChange(history, shares[i], c, object);
                if (c.isDelete()) { free.push(at); remove(p); continue; }
                if (at == 0) {
                    if (key > 12 && !free.isEmpty()) at = free.pop(); else { at = end; end += key > 12 ? 328 : 88; }
                    index[p] = (long) hashes[i] << 32 | at;
                    words.putShort(at, (short) shares[i]).put(at + 2, (byte) key).put(at + 16, c.array(), c.keyStart(), key);
                } else if (object.tryInPlace(c)) continue;
                object.apply(c);
                object.copyTo(slab, at + 16 + key);
                words.putShort(at + 4, (short) object.length()).putLong(at + 8, i);
            }
            count = 0;
        }

        void remove(int gap) {
            int mask = index.length - 1;
            for (int p = (gap + 1) & mask; index[p] != 0; p = (p + 1) & mask)
                if (((p - (int) (index[p] >>> 41)) & mask) >= ((p - gap) & mask)) { index[gap] = index[p]; gap = p; }
            index[gap] = 0;
        }
    }
}
