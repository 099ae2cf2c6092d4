package dev.hawser.server.store.leader;

import dev.hawser.kernel.bytes.*;
import dev.hawser.kernel.commit.*;
import dev.hawser.kernel.keys.*;
import dev.hawser.kernel.objects.*;
import dev.hawser.kernel.runtime.*;
import dev.hawser.kernel.values.*;
import dev.hawser.server.peers.*;
import dev.hawser.server.store.*;
import dev.hawser.server.store.feed.*;
import dev.hawser.server.store.history.Packing;
import dev.hawser.server.store.safety.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.concurrent.*;

/** A leader without sockets, with the port's data and ordinary calls. The caches are swept before each phase. It needs the store's test classes. */
public class PortStore implements Callable<long[]> {
    static final com.sun.management.ThreadMXBean THREAD = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final int YARDS = Integer.getInteger("yards", 360), LANES = 16, EACH = 10;
    static final long[] SWEPT = new long[Integer.getInteger("sweep", 3) << 17];
    final SplittableRandom r = new SplittableRandom(1);
    final int[][] held = new int[YARDS + 1][7000];
    final ManualLoop loop = new ManualLoop();
    final NotingReplica replica = new NotingReplica();
    final Deque<Runnable> helper = new ArrayDeque<>();
    final Packing packing = new Packing();
    final GroupState state = new GroupState(0);
    final FeedTail tail = new FeedTail(64 << 20);
    final Leader leader;
    final long[][] births = new long[3150][8];
    final int[] calls = new int[3150];
    final int acksEvery = Integer.getInteger("acks", 1);
    long birth, nanos, allocated, steps;

    public PortStore() {
        for (int y = 1; y <= YARDS; y++) for (int s = 0; s < 7000; s++) {
            int c = s * 11 % 14 < 11 ? y * 10000 + s : -1;
            Recording.put(state, y, (Change) slot(y, s, c));
            if (c > 0) Recording.put(state, y, new Change.Put(key("containers", c), container(c, c)));
        }
        state.shareWorkWith(List.<Executor>of(helper::add), 2048);
        leader = new Leader(new LoneServer().withSoleGroup().contextOn(loop), state, tail, replica, 1);
        leader.start();
        loop.passMillis(300_000);
        apply();
        help();
        Recording.start(state, packing.recorder());
    }

    static Key key(String name, int n) { return Key.wrap(new ByteWriter().writeRaw(name.getBytes()).writeByte(2).writeByte(131).writeByte(n >> 16).writeByte(n >> 8).writeByte(n).toArray()); }
    static byte[] fields(Object... f) { var w = new ByteWriter(); for (int i = 0; i < f.length; i += 2) w.writeString((String) f[i]).writeBytes((byte[]) f[i + 1]); return w.toArray(); }
    static byte[] bytes(int n, long seed) { byte[] b = new byte[n]; new SplittableRandom(seed).nextBytes(b); return Tag.BYTES.with(b); }
    byte[] tally() { return Values.ofLong(r.nextInt(1 << 22)); }
    byte[] container(int c, int place) { return fields("payload", bytes(220, c), "place", Values.ofLong(place), "status", bytes(24, r.nextLong()), "tally", tally()); }
    Write slot(int y, int s, int c) { held[y][s] = c; return new Change.Put(key("slots", s), fields("container", Values.ofLong(c), "payload", bytes(28, y * 10000 + s))); }
    int pick() { return 10 * r.nextInt(700) + (r.nextBoolean() ? 0 : r.nextInt(1, 10)); }

    Attempt attempt(int origin, List<Part> parts, long age) {
        birth = Math.max(birth + 1, state.last());
        int call = calls[origin]++;
        // A service has about five calls under way.
        long delivered = births[origin][(call + (origin < 150 ? 3 : 7)) % 8];
        births[origin][call % 8] = birth;
        var ack = new Acknowledgement.Delivered(origin < 150 && call % acksEvery != 0 ? List.of() : List.of(new Acknowledgement.Births(0, delivered + 1)));
        return new Attempt(new TxId(0x7123456789abcdefL, origin * 2 * 0x9E3779B97F4A7C15L, birth), 1, 0, Math.max(0, state.last() - age), ack, parts, 0);
    }

    final Map<Key, Long> busy = new HashMap<>();
    boolean isFree(int y, int s) { return busy.putIfAbsent(key("", y * 10000 + s), steps) == null; }

    BundledAttempt next() {
        int y = 1 + (r.nextInt(8) < 3 ? 5 * r.nextInt(YARDS / 5) : r.nextInt(YARDS)), kind = r.nextInt(60), a, b;
        int z = kind < 46 ? y : 1 + (y + r.nextInt(3)) % YARDS, origin = r.nextInt(20) == 0 ? 150 + r.nextInt(3000) : r.nextInt(150);
        List<Part> parts;
        if (kind < 31) {
            do a = pick(); while (held[y][a] < 0 || !isFree(y, a));
            Key key = key("containers", held[y][a]);
            parts = List.of(new Part(y, List.of(key), List.of(), List.of(new Change.Patch(key, fields("status", bytes(24, r.nextLong()), "tally", tally())))));
        } else {
            do { a = pick(); b = pick(); } while (held[y][a] < 0 == held[z][b] < 0 || !isFree(y, a) || !isFree(z, b));
            if (held[y][a] < 0) { int t = y; y = z; z = t; t = a; a = b; b = t; }
            int c = held[y][a];
            Key key = key("containers", c), from = key("slots", a), to = key("slots", b);
            if (y == z) {
                parts = List.of(new Part(y, List.of(key, from, to), List.of(), List.of(slot(y, a, -1), slot(y, b, c), new Change.Patch(key, fields("place", Values.ofLong(z * 10000 + b), "tally", tally())))));
            } else {
                Part source = new Part(y, List.of(key, from), List.of(), List.of(slot(y, a, -1), new Change.Delete(key)));
                Part target = new Part(z, List.of(to), List.of(), List.of(slot(z, b, c), new Write.Replace(key, container(c, z * 10000 + b))));
                parts = y < z ? List.of(source, target) : List.of(target, source);
            }
        }
        return new BundledAttempt(attempt(origin, parts, 10_000), new Author("bench", kind < 31 ? "status" : "crossMove"));
    }

    int apply() {
        int commits = 0;
        while (!replica.proposed.isEmpty()) {
            Applier.Result result = Applier.apply(state, state.index() + 1, replica.proposed.remove());
            tail.add(result.step(), 0);
            leader.onApplied(result);
            commits += result.commitCount();
        }
        return commits;
    }

    void help() { while (!helper.isEmpty()) helper.remove().run(); }
    void begin() { for (int i = 0; i < SWEPT.length; i += 8) SWEPT[i]++; allocated = THREAD.getCurrentThreadAllocatedBytes(); nanos = THREAD.getCurrentThreadCpuTime(); }
    void end(long[] sums, int phase) { sums[phase] += THREAD.getCurrentThreadCpuTime() - nanos; sums[4 + phase] += THREAD.getCurrentThreadAllocatedBytes() - allocated; }

    /** Returns the nanoseconds and the garbage of deciding, applying, the objects and packing, then commits, and bytes of log and of history. */
    void decide(List<byte[]> messages) { messages.forEach(message -> leader.handle(7, ToGroup.read(new ByteReader(message)))); loop.passMillis(3); }

    public long[] call() throws Exception {
        long[] sums = new long[11];
        for (int batch = 0; batch < 4; batch++, steps++) {
            busy.values().removeIf(step -> step < steps - 6);
            List<byte[]> messages = new ArrayList<>();
            for (int lane = 0; lane < LANES; lane++) {
                ByteWriter bundle = new ByteWriter(), out = new ByteWriter();
                for (int i = 0; i < EACH; i++) { var one = new ByteWriter(); next().write(one); bundle.writeSlice(one.toSlice()); }
                new ToGroup.Bundle(lane, List.of(), 0, 1, EACH, bundle.toSlice()).write(out);
                messages.add(out.toArray());
            }
            begin(); decide(messages); end(sums, 0);
            replica.proposed.forEach(bytes -> sums[9] += bytes.length);
            begin(); sums[8] += apply(); end(sums, 1);
            begin(); help(); end(sums, 2);
        }
        long before = packing.bytes;
        begin(); packing.drain(); end(sums, 3);
        sums[10] = packing.bytes - before;
        return sums;
    }
}
