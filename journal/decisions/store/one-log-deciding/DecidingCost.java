import dev.hawser.kernel.bytes.*;
import dev.hawser.kernel.commit.*;
import dev.hawser.kernel.keys.*;
import dev.hawser.kernel.objects.*;
import dev.hawser.server.peers.*;
import dev.hawser.server.store.history.*;
import dev.hawser.server.store.log.*;
import dev.hawser.server.store.safety.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.concurrent.*;


/**
 * What reading, deciding and applying a commit costs a leader's two threads, with the data, origins and ordinary mix of peak, history, and
 * the forgetting of deletes. Between the steps it sweeps 4 MB, as a real leader's other work empties the cache.
 *
 * <p>Run: java -cp 'LIB/*' DecidingCost.java [ROUNDS]. With -Dhelper=false one thread does all, and -DageMillis sets the age of snapshots.
 */
public class DecidingCost {
    static final int SHARES = Integer.getInteger("shares", 360), SLOTS = Integer.getInteger("slots", 7000), BATCH = Integer.getInteger("batch", 200);
    static final int AGE_MILLIS = Integer.getInteger("ageMillis", 30), COMMITS = 200_000, MICROS = 1_000_000 * BATCH / 60_000;
    static final com.sun.management.ThreadMXBean THREAD = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final SplittableRandom RANDOM = new SplittableRandom(1);
    static final int[][] CONTAINER_IN = new int[SHARES + 1][SLOTS];
    static final long[][] USED_AT = new long[SHARES + 1][SLOTS];
    static final long[] SWEPT = new long[Integer.getInteger("sweep", 4) << 17];
    static final GroupState STATE = new GroupState(0);
    static final Author AUTHOR = new Author("planning-service", "localMove");
    static long now = 1L << 40, sink;

    static class Meter {
        long nanos, bytes, longest;

        void run(Runnable work) {
            long n = THREAD.getCurrentThreadCpuTime(), b = THREAD.getCurrentThreadAllocatedBytes();
            work.run();
            nanos += THREAD.getCurrentThreadCpuTime() - n;
            bytes += THREAD.getCurrentThreadAllocatedBytes() - b;
        }

        String take() {
            String text = "%5.2f us %4d B".formatted(nanos / 1e3 / COMMITS, bytes / COMMITS);
            nanos = bytes = 0;
            return text;
        }
    }

    public static void main(String[] arguments) throws Exception {
        Meter reading = new Meter(), deciding = new Meter(), applying = new Meter(), helping = new Meter();
        var maker = Arrays.stream(Recorder.class.getDeclaredConstructors()).filter(c -> c.getParameterCount() == 2).findAny().get();
        maker.setAccessible(true);
        Object recorder = maker.newInstance(1, java.lang.reflect.Proxy.newProxyInstance(Recorder.class.getClassLoader(), new Class<?>[] {maker.getParameterTypes()[1]}, (a, b, c) -> false));
        STATE.recordIn((ReplicaHistory) java.lang.reflect.Proxy.newProxyInstance(ReplicaHistory.class.getClassLoader(), new Class<?>[] {ReplicaHistory.class}, (a, b, c) -> recorder));
        var decider = new Decider(STATE, 1);
        load(decider);
        ExecutorService helper = Executors.newSingleThreadExecutor(task -> new Thread(task, "helper"));
        if (!"false".equals(System.getProperty("helper"))) {
            STATE.shareWorkWith(List.<Executor>of(task -> helper.execute(() -> helping.run(task))), 2048);
        }
        var table = new PlainAttempts(1);
        Deque<byte[]> proposed = new ArrayDeque<>();
        for (int round = 0; round < (arguments.length > 0 ? Integer.parseInt(arguments[0]) : 6); round++) {
            int[] doubts = {0};
            for (int done = 0; done < COMMITS; done += BATCH) {
                now += MICROS;
                var out = new ByteWriter();
                for (int i = 0; i < BATCH; i++) {
                    var one = new ByteWriter();
                    new BundledAttempt(transaction(), AUTHOR).write(one);
                    out.writeSlice(one.toSlice());
                }
                sweep();
                byte[] bundle = out.toArray();
                Decider.Draft[] draft = {null};
                deciding.run(() -> {
                    draft[0] = decider.begin(now, 0, now);
                    for (int position = 0; position < bundle.length; table.clear()) {
                        while (position < bundle.length && !table.isFull()) {
                            position = table.add(bundle, position);
                        }
                        draft[0].prefetch(table);
                        for (int row = 0; row < table.size(); row++) {
                            if (draft[0].tryCommit(table, row) == 0) {
                                doubts[0]++;
                                draft[0].decide(new Command.Validate(List.of(1), table.decode(row).attempt(), false, 0, AUTHOR));
                            }
                        }
                    }
                    if (now % 100_000 < MICROS) {
                        draft[0].decide(new Command.Forget(0, 0, now - 1_000_000L * Integer.getInteger("deleteSeconds", 10)));
                    }
                    proposed.add(draft[0].finish());
                });
                sweep();
                if (proposed.size() > 1) {
                    applying.run(() -> decider.onApplied(Applier.apply(STATE, STATE.index() + 1, proposed.remove())));
                }
            }
            System.out.printf("deciding %s  applying %s  helper %s  doubts %d%n", deciding.take(), applying.take(), helper.submit(helping::take).get(), doubts[0]);
        }
        helper.shutdown();
        if (Boolean.getBoolean("checkpoint")) {
            Meter freezing = new Meter(), encoding = new Meter();
            GroupCheckpoint[] checkpoint = {null};
            freezing.run(() -> checkpoint[0] = new GroupCheckpoint(STATE, 512 << 10));
            GroupState[] restored = {new GroupState(0)};
            long size = 0;
            for (byte[][] chunk = {{}}; chunk[0] != null; ) {
                size += chunk[0].length;
                encoding.run(() -> chunk[0] = checkpoint[0].nextChunk());
                if (chunk[0] != null) {
                    reading.run(() -> GroupCheckpoint.load(restored[0], chunk[0]));
                }
            }
            System.out.printf("checkpoint of %d MB: frozen in %d ms, encoded in %d, loaded in %d with %d MB of garbage%n", size >> 20, freezing.nanos / 1_000_000, encoding.nanos / 1_000_000, reading.nanos / 1_000_000, reading.bytes >> 20);
            restored[0] = null;
            System.gc();
            System.out.println("live MB " + (ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20));
        }
    }

    static void sweep() {
        for (int i = 0; i < SWEPT.length; i += 8) {
            sink += SWEPT[i]++;
        }
    }

    static void load(Decider decider) {
        for (int share = 1; share <= SHARES; share++) {
            List<Write> writes = new ArrayList<>();
            for (int slot = 0; slot < SLOTS; slot++) {
                int container = slot * 11 % 14 < 11 ? share * SLOTS + slot : 0;
                CONTAINER_IN[share][slot] = container;
                writes.add(new Change.Put(key("slots", slot), fields("container", container == 0 ? 2 : 4, "payload", 30)));
                if (container != 0) {
                    writes.add(new Change.Put(key("containers", container), container()));
                }
            }
            Decider.Draft draft = decider.begin(now += 100_000, 0, now);
            draft.decide(new Command.BeginHistory());
            draft.decide(new Command.Validate(List.of(1), attempt(List.of(new Part(share, List.of(), List.of(), writes))), false));
            decider.onApplied(Applier.apply(STATE, STATE.index() + 1, draft.finish()));
        }
        now += 100_000;
    }

    static Attempt transaction() {
        int kind = RANDOM.nextInt(57);
        int share = RANDOM.nextInt(8) < 3 ? 5 * RANDOM.nextInt(SHARES / 5) + 1 : 1 + RANDOM.nextInt(SHARES);
        int from = pick(share, true);
        int number = CONTAINER_IN[share][from];
        Key container = key("containers", number);
        if (kind < 30) {
            Write status = new Change.Patch(container, fields("status", 26, "tally", 6));
            return attempt(List.of(new Part(share, List.of(container), List.of(), List.of(status))));
        }
        int target = kind < 45 ? share : (share + (RANDOM.nextBoolean() ? 0 : SHARES - 2)) % SHARES + 1;
        int to = pick(target, false);
        CONTAINER_IN[share][from] = 0;
        CONTAINER_IN[target][to] = number;
        Key source = key("slots", from), sink = key("slots", to);
        Write leave = new Change.Patch(source, fields("container", 2)), enter = new Change.Patch(sink, fields("container", 4));
        if (target == share) {
            Write moved = new Change.Patch(container, fields("place", 4, "tally", 6));
            return attempt(List.of(new Part(share, List.of(container, source, sink), List.of(), List.of(moved, leave, enter))));
        }
        var one = new Part(share, List.of(container, source), List.of(), List.of(new Change.Delete(container), leave));
        var two = new Part(target, List.of(sink), List.of(), List.of(new Write.Replace(container, container()), enter));
        return attempt(share < target ? List.of(one, two) : List.of(two, one));
    }

    /** 150 services make 95% of the commits, and 3,000 consoles the rest. */
    static Attempt attempt(List<Part> parts) {
        int origin = RANDOM.nextInt(20) == 0 ? RANDOM.nextInt(3_150) : RANDOM.nextInt(150);
        var id = new TxId(1, origin * 2 * 0x9E3779B97F4A7C15L, birth = Math.max(birth + 1, now - 10_000));
        var delivered = new Acknowledgement.Delivered(List.of(new Acknowledgement.Births(0, birth - 20_000)));
        return new Attempt(id, 1, 0, now - 1000L * AGE_MILLIS, delivered, parts, 0);
    }

    static long birth;

    static int pick(int share, boolean full) {
        while (true) {
            int slot = RANDOM.nextBoolean() ? 10 * RANDOM.nextInt(SLOTS / 10) : RANDOM.nextInt(SLOTS);
            if ((CONTAINER_IN[share][slot] != 0) == full && now - USED_AT[share][slot] > 40_000) {
                USED_AT[share][slot] = now;
                return slot;
            }
        }
    }

    static Key key(String map, int number) {
        return Key.of(map + "\0").plus(java.nio.ByteBuffer.allocate(4).putInt(number).array());
    }

    static byte[] container() {
        return fields("payload", 223, "place", 4, "status", 26, "tally", 6);
    }

    static byte[] fields(Object... namesAndSizes) {
        var out = new ByteWriter();
        for (int i = 0; i < namesAndSizes.length; i += 2) {
            out.writeString((String) namesAndSizes[i]).writeBytes(new byte[(int) namesAndSizes[i + 1]]);
        }
        return out.toArray();
    }
}
