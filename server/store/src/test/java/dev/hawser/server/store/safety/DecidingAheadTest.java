package dev.hawser.server.store.safety;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.directory.ReadOnly;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.shares.IdRanges;
import dev.hawser.server.shares.ShareCopy;
import dev.hawser.server.store.log.Batch;
import dev.hawser.server.store.log.Command;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Random commands on few keys, decided up to four batches ahead of the log. Every vote, entry and object must be what comes of deciding
 * each attempt only when all before it has been applied, as a log of format 5 is replayed. The objects lag behind
 * the log for a random while, and half of the plain attempts come by way of a table.
 */
class DecidingAheadTest {
    private static final Key LIST = Key.of("list");
    private static final Key QUEUE = Key.of("queue");
    private static final Key COUNTER = Key.of("counter");
    private static final int SHARES = 3;

    private record Proposal(byte[] bytes, List<Command> commands, Map<Integer, Vote> tabled) {}

    private final Set<String> kindsOfVotes = new TreeSet<>();

    @Test
    void decidingAheadComesToTheSameAsDecidingInTurn() {
        for (long seed = 0; seed < 1_000; seed++) {
            new Run(seed, false).play();
            new Run(seed, true).play();
        }

        assertThat(kindsOfVotes)
                .contains("Committed", "Yes", "Expired", "CONFLICT", "BLOCKED", "GUARD_FAILED", "FENCED", "MOVED")
                .contains("final loss", "decided loss")
                .contains("IN_DOUBT", "OUT_OF_BOUNDS", "SHARE_DELETED", "ID_UNUSABLE", "READ_ONLY", "SNAPSHOT_TOO_OLD");
    }

    private final class Run {
        private final long seed;
        private final boolean isMostlyPlain;
        private final SplittableRandom random;
        private final SplittableRandom lag;
        private final GroupState state = new GroupState(0);
        private final GroupState inTurn = new GroupState(0);
        private final Deque<Proposal> proposed = new ArrayDeque<>();
        private final List<Command.Validate> sent = new ArrayList<>();
        private final Deque<Runnable> helper = new ArrayDeque<>();
        private int term = 1;
        private Decider decider = new Decider(state, term);
        private long stamp;

        Run(long seed, boolean isMostlyPlain) {
            this.isMostlyPlain = isMostlyPlain;
            this.seed = seed;
            random = new SplittableRandom(seed);
            state.shareWorkWith(List.<Executor>of(helper::add), 0);
            lag = new SplittableRandom(-seed);
        }

        void play() {
            for (int step = 0; step < 120; step++) {
                if (random.nextInt(40) == 0) {
                    proposed.clear();
                    decider = new Decider(state, ++term);
                } else if (proposed.size() <= random.nextInt(4)) {
                    propose();
                } else {
                    applyOldest();
                }
                while (!helper.isEmpty() && lag.nextInt(6) == 0) {
                    helper.remove().run();
                }
            }
            for (int share = 1; share <= SHARES; share++) {
                assertThat(contentsOf(state, share)).as("seed %s", seed).isEqualTo(contentsOf(inTurn, share));
            }
        }

        private void propose() {
            stamp += random.nextInt(3) * 10L;
            Decider.Draft draft = decider.begin(stamp, 0, 0);
            List<Command> commands = new ArrayList<>();
            Map<Integer, Vote> tabled = new TreeMap<>();
            for (int count = random.nextInt(6); count > 0; count--) {
                Command command = sent.isEmpty() || random.nextInt(5) < 3 ? newAttempt() : followUp();
                long time = lag.nextBoolean() ? ScriptedGroup.tryCommit(draft, command) : 0;
                if (time > 0) {
                    tabled.put(commands.size(), new Vote.Committed(time));
                } else {
                    decideAndCompareWithTable(draft, command);
                }
                commands.add(command);
            }
            proposed.add(new Proposal(draft.finish(), commands, tabled));
        }

        /** A no from a table must be the one that the whole way gives, and final only if the applied state shows it. */
        private void decideAndCompareWithTable(Decider.Draft draft, Command command) {
            Decider.Loss loss = ScriptedGroup.tryDeny(draft, command);
            Vote vote = draft.decide(ScriptedGroup.asReceived(command));
            if (loss != null) {
                kindsOfVotes.add(loss.isFinal() ? "final loss" : "decided loss");
                Attempt attempt = ((Command.Validate) command).attempt();
                Denial denial = loss.vote().denial();
                assertThat(vote).as("seed %s", seed).isEqualTo(loss.vote());
                assertThat(loss.isFinal())
                        .as("seed %s", seed)
                        .isEqualTo(inTurn.lastWriteOf(denial.share(), denial.key()) > attempt.snapshot());
            }
        }

        private void applyOldest() {
            Proposal proposal = proposed.remove();
            Applier.Result result = Applier.apply(state, state.index() + 1, proposal.bytes);
            List<@Nullable Vote> votes = new ArrayList<>(decider.onApplied(result));
            proposal.tabled.forEach(votes::add);

            Batch batch = Batch.decode(proposal.bytes);
            Iterator<Command> reaches = batch.effects().stream()
                    .filter(Command.Reach.class::isInstance)
                    .iterator();
            ByteWriter attempts = new ByteWriter()
                    .writeByte(1)
                    .writeVarint(batch.header().stamp())
                    .writeVarint(0);
            List<@Nullable Vote> expected = new ArrayList<>();
            for (int i = 0; i < votes.size(); i++) {
                Command command = proposal.commands.get(i);
                // An attempt that waits is as if it had not yet come.
                if (votes.get(i) != null || !(command instanceof Command.Validate)) {
                    command.write(attempts);
                    expected.add(votes.get(i));
                }
                if (command instanceof Command.SealShare) {
                    reaches.next().write(attempts);
                    expected.add(null);
                }
            }
            Applier.Result replayed = Applier.apply(inTurn, state.index(), attempts.toArray());

            for (int i = 0; i < expected.size(); i++) {
                compare(expected.get(i), replayed.votes().get(i));
            }
            assertThat(result.step().entries())
                    .as("seed %s", seed)
                    .isEqualTo(replayed.step().entries());
            assertThat(state.last()).as("seed %s", seed).isEqualTo(inTurn.last());
            Key key = Key.of("key" + lag.nextInt(6));
            long snapshot = state.last() - lag.nextInt(30);
            if (!state.hasForgottenDeleteAfter(2, snapshot)) {
                assertThat(state.writtenAfter(2, key, snapshot))
                        .as("seed %s", seed)
                        .isEqualTo(inTurn.writtenAfter(2, key, snapshot));
            }
        }

        /** A no may have several reasons, and a vote that is repeated may have been overtaken by its attempt's end. */
        private void compare(@Nullable Vote ahead, @Nullable Vote replayed) {
            if (ahead != null) {
                kindsOfVotes.add(
                        ahead instanceof Vote.No no
                                ? no.denial().reason().name()
                                : ahead.getClass().getSimpleName());
            }
            if (ahead instanceof Vote.No) {
                assertThat(replayed).as("seed %s", seed).isInstanceOfAny(Vote.No.class, Vote.Expired.class);
            } else if (ahead instanceof Vote.Committed && !(replayed instanceof Vote.Expired)) {
                assertThat(replayed).as("seed %s", seed).isEqualTo(ahead);
            }
        }

        private Command newAttempt() {
            List<Part> parts = new ArrayList<>();
            for (int share = 1 + random.nextInt(SHARES); share <= SHARES; share += 1 + random.nextInt(4)) {
                parts.add(
                        isMostlyPlain && random.nextInt(4) > 0
                                ? new Part(share, some(1, this::key), List.of(), some(2, this::plainWrite))
                                : new Part(share, some(1, this::read), some(0, this::guard), some(2, () -> write(10))));
            }
            var id = new TxId(1 + random.nextInt(2), sent.size(), state.last() + 1);
            long snapshot = Math.max(0, state.closed().lowest() - (long) random.nextInt(2) * random.nextInt(30));
            return send(new Attempt(id, 1, 0, snapshot, 0, parts), random.nextInt(4) == 0 ? List.of(1, 2) : List.of(1));
        }

        private Command send(Attempt attempt, List<Integer> groups) {
            sent.add(new Command.Validate(groups, attempt, random.nextBoolean()));
            return sent.get(sent.size() - 1);
        }

        private Command followUp() {
            Command.Validate earlier = sent.get(Math.max(0, sent.size() - 1 - random.nextInt(12)));
            Attempt attempt = earlier.attempt();
            List<Prepared> prepared = List.copyOf(state.undecided().all());
            if (!prepared.isEmpty() && random.nextBoolean()) {
                return end(prepared.get(random.nextInt(prepared.size())));
            }
            return switch (random.nextInt(10)) {
                case 0, 1, 2 -> earlier;
                case 3 -> new Command.Deny(AttemptId.of(attempt), Denial.of(Denial.Reason.ABANDONED));
                case 4 -> new Command.Fence(attempt.id());
                case 5 -> new Command.Adopt(attempt.id(), 7);
                case 6 ->
                    new Command.WideFence(attempt.id().owner(), attempt.id().birth());
                case 7 ->
                    new Command.Forget(
                            random.nextInt(2) * attempt.id().birth(),
                            0,
                            state.closed().lowest());
                case 8 ->
                    send(
                            new Attempt(
                                    attempt.id(),
                                    nextNumberOf(attempt.id()),
                                    0,
                                    state.closed().lowest(),
                                    0,
                                    attempt.parts()),
                            earlier.groups());
                default -> rareCommand();
            };
        }

        /** A sender never gives two of an id's attempts the same number. */
        private int nextNumberOf(TxId id) {
            return 1
                    + (int) sent.stream()
                            .filter(each -> each.attempt().id().equals(id))
                            .count();
        }

        /** All commits of one attempt name the same time. */
        private Command end(Prepared prepared) {
            long time = prepared.proposal() + 15;
            return switch (random.nextInt(6)) {
                case 0 -> new Command.Abort(prepared.id());
                case 1 -> new Command.Park(prepared.id());
                case 2 -> new Command.Raise(prepared.id(), time);
                default -> new Command.Commit(prepared.id(), time);
            };
        }

        private Command rareCommand() {
            return switch (random.nextInt(6)) {
                case 0 -> new Command.Delete(SHARES, IdRanges.NONE);
                case 1 -> new Command.SealShare(1, 1, 2);
                default -> new Command.SetReadOnly(new ReadOnly(random.nextInt(8) == 0, stamp));
            };
        }

        private <T> List<T> some(int usual, Supplier<T> maker) {
            return Stream.generate(maker).limit(random.nextInt(usual + 2)).toList();
        }

        private Key key() {
            return Key.of("key" + random.nextInt(6));
        }

        private byte[] fields() {
            return Fields.of("field" + random.nextInt(2), new byte[] {1, (byte) random.nextInt(2)});
        }

        private Span read() {
            return random.nextInt(4) == 0 ? KeyRange.withPrefix(random.nextBoolean() ? key() : QUEUE) : key();
        }

        private Guard guard() {
            return switch (random.nextInt(4)) {
                case 0, 1 -> new Guard.Presence(key(), random.nextBoolean());
                case 2 -> new Guard.Matches(key(), fields());
                default -> new Guard.Between(COUNTER, -2, 2);
            };
        }

        private Write plainWrite() {
            return random.nextInt(4) == 0 ? new Write.Replace(key(), fields()) : write(3);
        }

        private Write write(int kinds) {
            return switch (random.nextInt(kinds)) {
                case 0 -> new Change.Put(key(), fields());
                case 1 -> new Change.Delete(key());
                case 2 -> new Change.Patch(key(), fields());
                case 3 -> new Write.PatchIfPresent(key(), fields());
                case 4 -> new Write.Replace(key(), fields());
                case 5 -> new Write.Append(QUEUE, fields());
                case 6 -> new Write.Place(LIST, key(), Write.Where.AFTER, key(), false);
                case 7 -> new Write.Unplace(LIST, key());
                default -> new Change.Add(COUNTER, random.nextInt(-2, 3));
            };
        }
    }

    /** It leaves out the time of the last write, which an old log raises even for the delete of an absent key. */
    private static byte[] contentsOf(GroupState state, int share) {
        ShareCopy copy = state.share(share).freeze();
        return new ShareCopy(copy.objects(), copy.deletes(), 0, copy.horizon())
                .chunks(1 << 20)
                .next();
    }
}
