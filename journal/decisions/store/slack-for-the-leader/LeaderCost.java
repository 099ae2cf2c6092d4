package dev.hawser.server.store.leader;

import dev.hawser.kernel.bytes.*;
import dev.hawser.kernel.commit.*;
import dev.hawser.kernel.compute.*;
import dev.hawser.kernel.keys.*;
import dev.hawser.kernel.objects.*;
import dev.hawser.kernel.runtime.*;
import dev.hawser.kernel.values.*;
import dev.hawser.server.peers.*;
import dev.hawser.server.store.*;
import dev.hawser.server.store.feed.*;
import dev.hawser.server.store.safety.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.concurrent.Executor;

/**
 * What a commit costs a whole leader without sockets, from its message to its vote. It needs the store's test classes.
 * The argument is one of: computed (storm's updates), plain (in bundles), alone, stale (snapshots of a second ago, at the port's rate).
 */
public class LeaderCost {
    static final com.sun.management.ThreadMXBean THREAD = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final Author AUTHOR = new Author("planning-service", "label");
    static final SplittableRandom RANDOM = new SplittableRandom(1);
    static final byte[] ADD = new Program(0, List.of(new Program.Field("tally".getBytes(), FieldType.LONG, Program.WhenAbsent.ZERO)),
            List.of(op(Op.LOAD, 0), op(Op.LOAD, 0), op(Op.PLUS, -1), op(Op.STORE, 0), op(Op.LOAD, 0), op(Op.RETURN, 0))).encode();
    static final long[] SWEPT = new long[1 << 18];

    static Program.Instruction op(Op op, int field) {
        return new Program.Instruction(op, field, null);
    }

    public static void main(String[] arguments) {
        String mode = arguments[0];
        var loop = new ManualLoop();
        var state = new GroupState(0);
        var replica = new NotingReplica();
        GroupContext context = new LoneServer().withSoleGroup().contextOn(loop);
        Deque<Runnable> helper = new ArrayDeque<>();
        state.shareWorkWith(List.<Executor>of(helper::add), 2048);
        var leader = new Leader(context, state, new FeedTail(1 << 10), replica, 1);
        leader.start();
        loop.passMillis(2_000);
        byte[] note = Fields.of("payload", Tag.BYTES.with(new byte[1000]));
        long[] births = new long[400];
        long birth = 0;
        double best = 99;
        String line = "";
        for (int round = 0; round < 12; round++) {
            long nanos = 0, bytes = 0, commits = 0;
            for (int batch = 0; batch < 600; batch++) {
                List<byte[]> messages = new ArrayList<>();
                for (int lane = 0; lane < 8; lane++) {
                    var bundle = new ByteWriter();
                    for (int i = 0; i < 15; i++) {
                        birth = Math.max(birth + 1, state.last());
                        int origin = (batch * 120 + lane * 15 + i) % 400;
                        var ack = new Acknowledgement.Delivered(List.of(new Acknowledgement.Births(0, births[origin] + 1)));
                        births[origin] = birth;
                        Part part = !mode.equals("computed") ? move()
                                : new Part(1, List.of(), List.of(), List.of(batch == 0 ? new Change.Put(Key.of("o"), note) : new Write.Compute(Key.of("o"), Fields.NONE, ADD)));
                        long snapshot = Math.max(0, state.last() - (mode.equals("stale") ? 1_000_000 : 10_000));
                        var attempt = new Attempt(new TxId(1, origin * 2 * 0x9E3779B97F4A7C15L, birth), 1, 0, snapshot, ack, List.of(part), 0);
                        var one = new ByteWriter();
                        if (mode.equals("alone")) {
                            new ToGroup.Validate(lane, List.of(1), attempt, false, List.of(), 0, 1, AUTHOR).write(one);
                            messages.add(one.toArray());
                        } else {
                            new BundledAttempt(attempt, AUTHOR).write(one);
                            bundle.writeSlice(one.toSlice());
                        }
                    }
                    if (bundle.size() > 0) {
                        var out = new ByteWriter();
                        new ToGroup.Bundle(lane, List.of(), 0, 1, 15, bundle.toSlice()).write(out);
                        messages.add(out.toArray());
                    }
                }
                for (int i = 0; i < SWEPT.length; i += 8) {
                    SWEPT[i]++;
                }
                long n = THREAD.getCurrentThreadCpuTime(), b = THREAD.getCurrentThreadAllocatedBytes();
                commits += work(leader, state, loop, replica, messages);
                nanos += THREAD.getCurrentThreadCpuTime() - n;
                bytes += THREAD.getCurrentThreadAllocatedBytes() - b;
                while (!helper.isEmpty()) {
                    helper.remove().run();
                }
            }
            if (round > 5 && nanos / 72e6 < best) {
                best = nanos / 72e6;
                line = "%s %.2f us and %d bytes an attempt, %.0f%% commit".formatted(mode, best, bytes / 72_000, commits / 720.0);
            }
        }
        System.out.println(line);
    }

    static int work(Leader leader, GroupState state, ManualLoop loop, NotingReplica replica, List<byte[]> messages) {
        messages.forEach(message -> leader.handle(7, ToGroup.read(new ByteReader(message))));
        loop.passMillis(2);
        int commits = 0;
        while (!replica.proposed.isEmpty()) {
            Applier.Result result = Applier.apply(state, state.index() + 1, replica.proposed.remove());
            leader.onApplied(result);
            commits += result.commitCount();
        }
        return commits;
    }

    static Part move() {
        List<Span> reads = new ArrayList<>();
        List<Write> writes = new ArrayList<>();
        for (int i = 0; i < 2; i++) {
            Key key = Key.of("slots").plusLong(RANDOM.nextInt(5_000));
            reads.add(key);
            writes.add(new Change.Patch(key, Fields.of("container", Values.ofLong(RANDOM.nextInt()))));
        }
        return new Part(1 + RANDOM.nextInt(360), reads, List.of(), writes);
    }
}
