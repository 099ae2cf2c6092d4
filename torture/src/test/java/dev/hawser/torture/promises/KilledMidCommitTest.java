package dev.hawser.torture.promises;

import static dev.hawser.torture.rig.Patience.await;
import static dev.hawser.torture.rig.Patience.eventually;
import static dev.hawser.torture.rig.Patience.run;
import static dev.hawser.torture.rig.Patience.transact;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.torture.rig.Patience;
import dev.hawser.torture.rig.Puppet;
import dev.hawser.torture.rig.Rig;
import dev.hawser.torture.rig.Sighting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Promises 1, 3 and 4: whoever dies at whichever step, a commit over five groups is applied whole and once, or not. */
class KilledMidCommitTest {
    @RegisterExtension
    static final Rig RIG = new Rig(ClusterPlan.servers(3).groups(Step.GROUPS).gateways(2));

    /** The process that commits. It tells the id beforehand, and the outcome afterwards. */
    static final class Sender {
        public static void main(String[] arguments) throws IOException {
            Hawser hawser = Hawser.builder(arguments[0])
                    .onlyGivenAddresses()
                    .connectTimeout(Patience.LIMIT)
                    .deadline(Patience.LIMIT)
                    .connect();
            var tallies = new Tallies(hawser.open(hawser.list("")), arguments[1]);
            TransactionId id = hawser.newTransactionId();
            System.out.println(id);
            Puppet.awaitCue();
            Outcome<?> outcome = hawser.runAsync(TransactionOptions.DEFAULT.withId(id), tallies::raise)
                    .join();
            System.out.println(
                    outcome instanceof Outcome.Committed<?> done ? new Resolution.Committed(done.time()) : outcome);
            Puppet.awaitCue();
        }
    }

    @ParameterizedTest
    @EnumSource
    void commitOutlivesALeader(Step step) {
        var commit = new HeldCommit(step);

        RIG.server(commit.leader).kill();
        RIG.wiretap().heal();

        commit.assertSenderHearsOfOneWholeCommit();
    }

    @ParameterizedTest
    @EnumSource
    void commitOutlivesItsGateway(Step step) {
        var commit = new HeldCommit(step);

        RIG.server(commit.gateway).kill();
        RIG.wiretap().heal();

        commit.assertSenderHearsOfOneWholeCommit();
    }

    @ParameterizedTest
    @EnumSource
    void commitOfADeadSenderHasOneOutcome(Step step) {
        var commit = new HeldCommit(step);

        commit.sender.kill();
        RIG.wiretap().heal();

        commit.assertWholeOrAbsent();
    }

    @ParameterizedTest
    @EnumSource
    void groupsFinishACommitWhoseLeaderGatewayAndSenderAreAllDead(Step step) {
        var commit = new HeldCommit(step);

        commit.sender.kill();
        RIG.server(commit.gateway).kill();
        RIG.server(commit.leader).kill();
        RIG.wiretap().heal();

        eventually("nothing is left in doubt, though nobody has asked", commit::isOutOfDoubt);
        commit.assertWholeOrAbsent();
    }

    /** A commit that has been sent and is held at a step, and another process that watches its objects. */
    private static final class HeldCommit {
        final Step step;
        final int leader;
        final int gateway;
        final Puppet sender;
        final TransactionId id;
        final Hawser observer = RIG.connect();
        final Tallies tallies =
                new Tallies(observer.open(RIG.shareNames()), UUID.randomUUID().toString());
        final List<List<Long>> shown = tallies.watch(observer);

        HeldCommit(Step step) {
            this.step = step;
            sender = RIG.own(new Puppet(Sender.class, RIG.cluster().addresses(), tallies.name()));
            id = TransactionId.parse(sender.nextLine());
            GroupStatus group = groupWithAServerToItself();
            leader = group.leader();
            CompletableFuture<Sighting> part = RIG.wiretap().expect(message -> message.isPartFor(group.group()));
            step.hold(RIG.wiretap(), group.group(), this::cueSender);
            gateway = await(part).fromServer();
        }

        void assertSenderHearsOfOneWholeCommit() {
            assertThat(sender.nextLine())
                    .startsWith("Committed")
                    .isEqualTo(assertWholeOrAbsent().toString());
        }

        Resolution assertWholeOrAbsent() {
            Resolution resolution = observer.resolve(id);
            long applied = resolution instanceof Resolution.Committed ? 1 : 0;
            if (applied == 0) {
                assertThat(resolution).isEqualTo(new Resolution.Aborted());
                assertThat(step.isPastThePointOfNoReturn())
                        .as("aborted after every group's yes")
                        .isFalse();
            }
            assertThat(transact(observer, tallies::read)).isEqualTo(tallies.all(applied));

            run(observer, tallies::raise);
            eventually("the watcher sees the next commit", () -> shown.contains(tallies.all(applied + 1)));
            assertThat(shown).allMatch(numbers -> isWhole(numbers, applied + 1));
            assertThat(RIG.connect().resolve(id)).isEqualTo(resolution);
            return resolution;
        }

        boolean isOutOfDoubt() {
            return RIG.awaitStatus(status -> status.groups().stream().allMatch(group -> group.leader() != 0))
                    .inDoubt()
                    .isEmpty();
        }

        private void cueSender() {
            try {
                sender.cue();
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }

        /** Numbers in doubt may stand beside old ones, but never beside the newest. */
        private static boolean isWhole(List<Long> numbers, long newest) {
            long highest = Collections.max(numbers);
            return highest <= newest
                    && numbers.stream()
                            .allMatch(number -> number == highest || (number == Tallies.IN_DOUBT && highest < newest));
        }

        /** Leaders on one server talk without the network, where the wiretap could not come between them. */
        private static GroupStatus groupWithAServerToItself() {
            List<GroupStatus> groups = RIG.awaitSettled().groups().subList(1, Step.GROUPS + 1);
            List<Integer> leaders = groups.stream().map(GroupStatus::leader).toList();
            return groups.stream()
                    .filter(group -> Collections.frequency(leaders, group.leader()) == 1)
                    .findFirst()
                    .orElseThrow();
        }
    }
}
