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
import dev.hawser.launch.ServerProcess;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.torture.rig.Patience;
import dev.hawser.torture.rig.Puppet;
import dev.hawser.torture.rig.Rig;
import dev.hawser.torture.rig.Sighting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** A commit that has been sent and is held at a step, and another process that watches its objects. */
final class HeldCommit {
    final int leader;
    final int gateway;
    final Puppet sender;
    private final Step step;
    private final TransactionId id;
    private final Rig rig;
    private final Hawser observer;
    private final Tallies tallies;
    private final List<List<Long>> shown;

    /** Returns a cluster with a group for each of the commit's shares, and gateways apart from the stores. */
    static Rig newRig() {
        return new Rig(ClusterPlan.servers(3).groups(Step.GROUPS).gateways(2));
    }

    HeldCommit(Rig rig, Step step) {
        this.rig = rig;
        this.step = step;
        endAnyRest();
        observer = rig.connect();
        tallies = new Tallies(observer.open(rig.shareNames()), UUID.randomUUID().toString());
        shown = tallies.watch(observer);
        sender = rig.own(new Puppet(Sender.class, rig.cluster().addresses(), tallies.name()));
        id = TransactionId.parse(sender.nextLine());
        GroupStatus group = groupWithAServerToItself(rig.awaitSettled(
                        status -> groupWithAServerToItself(status).isPresent()))
                .orElseThrow();
        leader = group.leader();
        CompletableFuture<Sighting> part = rig.wiretap().expect(message -> message.isPartFor(group.group()));
        step.hold(rig.wiretap(), group.group(), this::cueSender);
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
            assertThat(resolution).isEqualTo(new Resolution.NothingWritten());
            assertThat(step.isPastThePointOfNoReturn())
                    .as("aborted after every group's yes")
                    .isFalse();
        }
        assertThat(transact(observer, tallies::read)).isEqualTo(tallies.all(applied));

        run(observer, tallies::raise);
        eventually("the watcher sees the next commit", () -> shown.contains(tallies.all(applied + 1)));
        assertThat(shown).allMatch(numbers -> isWhole(numbers, applied + 1));
        assertThat(rig.connect().resolve(id)).isEqualTo(resolution);
        return resolution;
    }

    boolean isOutOfDoubt() {
        return rig.awaitStatus(status -> status.groups().stream().allMatch(group -> group.leader() != 0))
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

    /** On a busy machine a store may be judged slow, and then two share all the leads for up to ten minutes. Stores that restart forget that. */
    private void endAnyRest() {
        if (groupWithAServerToItself(rig.awaitSettled()).isEmpty()) {
            rig.cluster().servers().stream().filter(ServerProcess::isStore).forEach(ServerProcess::kill);
            rig.cluster().startAll();
            rig.awaitSettled();
        }
    }

    /** Leaders on one server talk without the network, where the wiretap could not come between them. */
    private static Optional<GroupStatus> groupWithAServerToItself(ClusterStatus status) {
        List<GroupStatus> groups = status.groups().subList(1, Step.GROUPS + 1);
        List<Integer> leaders = groups.stream().map(GroupStatus::leader).toList();
        return groups.stream()
                .filter(group -> Collections.frequency(leaders, group.leader()) == 1)
                .findFirst();
    }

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
}
