package dev.hawser.server.store.safety;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.peers.BundledAttempt;
import dev.hawser.server.peers.PlainAttempts;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.log.FeedStep;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A group's state, driven one command at a time, with one share. */
public final class ScriptedGroup {
    public static final int SHARE = 1;

    private GroupState state = new GroupState(0);
    private long births;
    private Consumer<FeedStep> follower = step -> {};

    void followWith(Consumer<FeedStep> follower) {
        this.follower = follower;
    }

    public GroupState state() {
        return state;
    }

    /** Makes an attempt on the present closed state. Each step is a read (a span), a guard or a write. */
    public Attempt attempt(Object... steps) {
        var part = new Part(SHARE, only(Span.class, steps), only(Guard.class, steps), only(Write.class, steps));
        births++;
        return new Attempt(new TxId(0, 1, births), 1, births, state.closed().lowest(), 0, List.of(part));
    }

    public @Nullable Vote commit(Attempt attempt) {
        return apply(new Command.Validate(List.of(1), attempt, true));
    }

    public @Nullable Vote prepare(Attempt attempt) {
        return apply(new Command.Validate(List.of(1, 2), attempt, false));
    }

    public @Nullable Vote apply(Command command) {
        return apply(state.last() + 10, false, List.of(command)).votes().get(0);
    }

    /** Has a new leader decide one batch, and applies that. The result has a vote for each command. */
    public Applier.Result apply(long stamp, boolean isFull, List<Command> commands) {
        var decider = new Decider(state, state.term + 2);
        Decider.Draft draft = decider.begin(stamp, 0, 0);
        if (isFull) {
            draft.forbidGrowth();
        }
        commands.forEach(command -> draft.decide(asReceived(command)));
        Applier.Result result = Applier.apply(state, state.index() + 1, draft.finish());
        follower.accept(result.step());
        return new Applier.Result(decider.onApplied(result), result.step(), result.commitCount());
    }

    /** Returns the command with its attempt as a leader has it, which may be still encoded. */
    static Command asReceived(Command command) {
        if (!(command instanceof Command.Validate sent)) {
            return command;
        }
        var out = new ByteWriter();
        sent.attempt().writeWithDigest(out);
        Attempt received = Attempt.readToDecide(out.toSlice().reader());
        return new Command.Validate(sent.groups(), received, sent.mayWait(), sent.othersProposal(), sent.author());
    }

    /** Applies a command that is no longer written, from its bytes. */
    public void replay(ByteWriter command) {
        ByteWriter out =
                new ByteWriter().writeByte(1).writeVarint(state.last() + 10).writeVarint(0);
        Applier.apply(state, state.index() + 1, out.writeRaw(command.toArray()).toArray());
    }

    public void restartFromCheckpoint() {
        var checkpoint = new GroupCheckpoint(state, 16);
        state = new GroupState(0);
        for (byte[] chunk = checkpoint.nextChunk(); chunk != null; chunk = checkpoint.nextChunk()) {
            GroupCheckpoint.load(state, chunk);
        }
    }

    public static Change.Put put(Key key) {
        return new Change.Put(key, Counter.holding(1));
    }

    private static <T> List<T> only(Class<T> type, Object[] steps) {
        return Arrays.stream(steps).filter(type::isInstance).map(type::cast).toList();
    }

    /** Has the draft commit an attempt on one group as if it had come in a bundle, and returns the time, or 0. */
    static long tryCommit(Decider.Draft draft, Command command) {
        PlainAttempts table = tableOf(draft, command);
        return table == null ? 0 : draft.tryCommit(table, 0);
    }

    static Decider.@Nullable Loss tryDeny(Decider.Draft draft, Command command) {
        PlainAttempts table = tableOf(draft, command);
        return table == null ? null : draft.tryDeny(table, 0);
    }

    private static @Nullable PlainAttempts tableOf(Decider.Draft draft, Command command) {
        if (!(command instanceof Command.Validate validate) || validate.groups().size() > 1) {
            return null;
        }
        var out = new ByteWriter();
        new BundledAttempt(validate.attempt(), validate.author()).write(out);
        var table = new PlainAttempts(1);
        table.add(out.toArray(), 0, out.size());
        draft.prefetch(table);
        return table.isPlain(0) ? table : null;
    }
}
