import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.state.Applier;
import dev.hawser.server.store.state.Batch;
import dev.hawser.server.store.state.Command;
import dev.hawser.server.store.state.GroupState;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What a replica pays to decode and apply a move, with no network and no disk. One group has a sixth of the shares of
 * {@code moves}. Two attempts in five have a partner group, and are decided two batches later. See ../cost-of-a-commit.md.
 *
 * <p>java -cp 'DISTRIBUTION/lib/*' journal/decisions/store/cost-of-a-commit/Applying.java put|patch
 */
public final class Applying {
    private static final int SHARES = 67;
    private static final int BATCH = 60;
    private static final SplittableRandom RANDOM = new SplittableRandom(1);
    private static final GroupState STATE = new GroupState(0);
    private static final Deque<List<Command>> DECISIONS = new ArrayDeque<>(List.of(List.of(), List.of()));
    private static boolean puts = true;
    private static long births;

    public static void main(String[] arguments) {
        for (int share = 1; share <= SHARES; share++) {
            List<Write> writes = new ArrayList<>();
            for (int i = 0; i < 1_250; i++) {
                writes.add(write(i < 500 ? container(i) : slot(i - 500), i < 500));
            }
            Attempt load = attempt(new Part(share, List.of(), List.of(), writes), 0);
            Applier.apply(STATE, share, new Batch(1_000, 0, List.of(new Command.Validate(List.of(1), load, false))));
        }
        puts = arguments[0].equals("put");
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        for (int round = 0; round < 6; round++) {
            long nanos = 0;
            long bytes = 0;
            for (int i = 0; i < 4_000; i++) {
                byte[] encoded = nextBatch();
                nanos -= threads.getCurrentThreadCpuTime();
                bytes -= threads.getCurrentThreadAllocatedBytes();
                Batch batch = Batch.decode(encoded);
                Applier.Result result = Applier.apply(STATE, STATE.index() + 1, batch);
                bytes += threads.getCurrentThreadAllocatedBytes();
                nanos += threads.getCurrentThreadCpuTime();
                decide(batch, result);
            }
            System.out.printf("%,d ns and %,d bytes for each attempt%n", nanos / 4_000 / BATCH, bytes / 4_000 / BATCH);
        }
    }

    private static byte[] nextBatch() {
        ByteWriter out = new ByteWriter().writeByte(1).writeVarint(STATE.last() + 2_000).writeVarint(STATE.last() + 6_000);
        DECISIONS.remove().forEach(decision -> decision.write(out));
        births += BATCH;
        for (int i = 0; i < BATCH; i++) {
            boolean partnered = RANDOM.nextInt(5) < 2;
            List<Span> reads = new ArrayList<>(List.of(slot(RANDOM.nextInt(750))));
            if (!partnered || RANDOM.nextBoolean()) {
                reads.add(container(RANDOM.nextInt(500)));
            }
            if (!partnered) {
                reads.add(slot(RANDOM.nextInt(750)));
            }
            List<Write> writes = reads.stream().map(read -> write(read.from(), read.from().bytes()[0] == 'c')).toList();
            // The births come a little out of order, as those of a process with several threads do.
            Attempt attempt = attempt(new Part(1 + RANDOM.nextInt(SHARES), reads, List.of(), writes), (i * 7) % BATCH);
            new Command.Validate(partnered ? List.of(1, 2) : List.of(1), attempt, false).write(out);
        }
        return out.toArray();
    }

    private static void decide(Batch batch, Applier.Result result) {
        List<Command> decisions = new ArrayList<>();
        for (int i = 0; i < batch.commands().size(); i++) {
            if (result.votes().get(i) instanceof Vote.Yes yes && batch.commands().get(i) instanceof Command.Validate asked) {
                decisions.add(new Command.Commit(AttemptId.of(asked.attempt()), yes.proposal()));
            }
        }
        DECISIONS.add(decisions);
    }

    private static Attempt attempt(Part part, int offset) {
        long birth = 1_000 + (part.reads().isEmpty() ? ++births : births + offset);
        return new Attempt(new TxId(0, 7, birth), 1, 0, STATE.last(), 0, List.of(part));
    }

    private static Write write(Key key, boolean isContainer) {
        var fields = new ByteWriter();
        if (isContainer) {
            fields.writeString("payload").writeBytes(new byte[115]).writeString("place").writeBytes(new byte[4]);
            fields.writeString("status").writeBytes(new byte[25]).writeString("tally").writeBytes(new byte[6]);
        } else {
            fields.writeRaw(Fields.of("container", new byte[2 + RANDOM.nextInt(3)]));
            fields.writeRaw(puts ? Fields.of("payload", new byte[13]) : Fields.NONE);
        }
        return puts ? new Change.Put(key, fields.toArray()) : new Change.Patch(key, fields.toArray());
    }

    private static Key container(int number) {
        return Key.of("containers\2").plus(new byte[] {(byte) 0x83, 1, (byte) (number >> 8), (byte) number});
    }

    private static Key slot(int number) {
        return Key.of("slots\2").plus(new byte[] {(byte) 0x82, (byte) (number >> 8), (byte) number});
    }
}
