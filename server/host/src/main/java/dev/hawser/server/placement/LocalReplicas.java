package dev.hawser.server.placement;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.ReplicaHost;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Orders;
import dev.hawser.server.meters.Meters;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Starts and discards this server's replicas as the directory says. It runs on the control loop. */
public final class LocalReplicas {
    private final Control control;
    private final Placer placer;
    private final ReplicaHost host;
    private final GroupService.Factory services;
    private final Meters meters;
    private final ReplicaLimit limit;
    private final IntPredicate isWitnessOf;
    private final List<Loop> storeLoops;
    private final Set<Integer> unstartedOnDisk;
    private final Map<Integer, LocalReplica> running = new TreeMap<>();
    private final SingleFlight releasing = new SingleFlight();

    /** The groups whose replicas are being discarded, and cannot start again until that is done. */
    private final Set<Integer> going = new TreeSet<>();

    /** The added groups whose first start here is being announced, and those for which the directory has agreed. */
    private final Set<Integer> announcing = new TreeSet<>();

    private final Set<Integer> firstStarts = new TreeSet<>();

    private final SingleFlight asking = new SingleFlight();

    /** The first layout of this run that is known to be fresh. An older one may not name all that counts on this server. */
    private @Nullable Layout atStart;

    private boolean stopping;

    /** The replicas' loops read it. */
    private volatile boolean mayElect;

    /** Takes a test for the retired groups of which this server has seen commits that the survivor has yet to confirm. */
    public LocalReplicas(
            Control control,
            Placer placer,
            ReplicaHost host,
            GroupService.Factory services,
            Meters meters,
            ReplicaLimit limit,
            IntPredicate isWitnessOf,
            List<Loop> storeLoops) {
        this.control = control;
        this.placer = placer;
        this.host = host;
        this.services = services;
        this.meters = meters;
        this.limit = limit;
        this.isWitnessOf = isWitnessOf;
        this.storeLoops = storeLoops;
        unstartedOnDisk = new TreeSet<>(host.groupsOnDisk());
    }

    /**
     * Takes the next steps. It is called whenever a version of the directory has been saved, and now and then.
     *
     * @param isDiskChecked whether the other servers have had their chance to say that this one's disk was rolled back.
     *     Until then a replica may follow a leader, but elects none, and a sole voter does not start.
     */
    public void reconcile(boolean isDiskChecked) {
        Directory directory = control.copy().saved();
        boolean isNews = isDiskChecked && !mayElect;
        mayElect = isDiskChecked;
        if (isNews) {
            running.values().forEach(replica -> replica.tell(ReplicaSupervisor::passOnWatermark));
        }
        if (directory == null
                || stopping
                || (!isDiskChecked && directory.layout().replicas() == 1)) {
            return;
        }
        if (atStart == null) {
            asking.run(control.client()::refresh, fresh -> atStart = fresh.layout());
        }
        limit.learn(directory.layout());
        directory.layout().groups().stream()
                .filter(group -> !going.contains(group.number()))
                .filter(group -> !lacksRoom(group))
                .forEach(this::reconcile);
        placer.proceed(leadsDirectory());
    }

    public boolean leadsDirectory() {
        LocalReplica replica = running.get(Directory.GROUP);
        return replica != null && replica.isLeading();
    }

    /** Returns the replicas that lead data groups, by group. */
    Map<Integer, LocalReplica> leadersOfData() {
        Map<Integer, LocalReplica> leaders = new TreeMap<>(running);
        leaders.keySet().retainAll(groupsWhere(LocalReplica::isLeading));
        leaders.remove(Directory.GROUP);
        return leaders;
    }

    /** A replica that is only on the disk is opened to be discarded, so that draining a store that is too small can end. */
    private boolean lacksRoom(GroupEntry group) {
        if (group.number() == Directory.GROUP || running.containsKey(group.number())) {
            return false;
        }
        return group.holders().contains(control.self())
                ? limit.shortage() != null
                : unstartedOnDisk.contains(group.number()) && !limit.admits(running.size() + 1);
    }

    private void reconcile(GroupEntry group) {
        int number = group.number();
        boolean holder = group.holders().contains(control.self());
        LocalReplica replica = running.get(number);
        if (replica != null) {
            if (!holder && !replica.hasStopped()) {
                replica.discarding.run(control.client()::refresh, fresh -> discardIfUnwanted(number, replica, fresh));
            }
        } else if (announcing.contains(number) || group.unstarted().contains(control.self())) {
            announceFirstStart(number);
        } else if (unstartedOnDisk.remove(number) || holder) {
            boolean isFirstRun = firstStarts.remove(number);
            var started = new LocalReplica(control, host, services, meters, group, loopFor(group), () -> mayElect);
            running.put(number, started);
            if (isFirstRun && !group.led()) {
                started.tell(ReplicaSupervisor::noteFirstRun);
            }
        } else if (group.leaving().contains(control.self())) {
            var release = new Command.Release(number, control.self());
            releasing.run(answer -> control.client().order(Orders.aboutServer(control.self()), release, answer));
        }
    }

    /**
     * The replica starts once the directory no longer says that it never has. If the answer is lost, it starts like any other. So the
     * disk notes first that it has lost nothing of the group, which only a fresh directory can show.
     */
    private void announceFirstStart(int group) {
        if (!firstStarts.contains(group) && announcing.add(group)) {
            control.client()
                    .refresh(Answer.of(
                            fresh -> prepareFirstStart(fresh.layout().group(group)),
                            problem -> announcing.remove(group)));
        }
    }

    private void prepareFirstStart(GroupEntry fresh) {
        int group = fresh.number();
        if (stopping || !fresh.unstarted().contains(control.self())) {
            announcing.remove(group);
            return;
        }
        Answer<Directory> answer = Answer.of(
                directory -> {
                    announcing.remove(group);
                    firstStarts.add(group);
                },
                problem -> announcing.remove(group));
        var start = new Command.StartFirst(group, control.self());
        unstartedOnDisk.add(group);
        host.prepareFirstStart(
                group, () -> control.loop().execute(() -> control.client().order(Orders.NO_SUBJECT, start, answer)));
    }

    /** Returns the statuses of the replicas that have started, by group. */
    public Map<Integer, ReplicaStatus> statuses() {
        Map<Integer, ReplicaStatus> statuses = new TreeMap<>();
        running.forEach((group, replica) -> {
            ReplicaStatus status = replica.status();
            if (status != null) {
                statuses.put(group, status);
            }
        });
        return statuses;
    }

    /** Returns the groups that this server could lead. */
    public List<Integer> fitToLead() {
        return groupsWhere(LocalReplica::isFitToLead);
    }

    /** Returns how long work has lately waited for the busiest of the replicas' loops. */
    public int loopDelayMicros() {
        return running.values().stream()
                .mapToInt(LocalReplica::loopDelayMicros)
                .max()
                .orElse(0);
    }

    private List<Integer> groupsWhere(Predicate<LocalReplica> test) {
        return stopping
                ? List.of()
                : running.entrySet().stream()
                        .filter(entry -> test.test(entry.getValue()))
                        .map(Map.Entry::getKey)
                        .toList();
    }

    /** Tells whether this server votes, and keeps up, in each of these groups that counts on it. */
    public boolean isCaughtUp(Layout layout, KeepingUp keepingUp, IntPredicate groups) {
        List<Integer> voting = groupsWhere(replica -> replica.isCaughtUpVoter() && !replica.isFarBehind());
        Layout first = atStart;
        return first != null
                && layout.groups().stream()
                        .filter(group -> groups.test(group.number()))
                        .filter(group -> group.holders().contains(control.self()) && !isJoining(group, first))
                        .allMatch(group -> voting.contains(group.number()) && keepingUp.keepsUp(group.number()));
    }

    /**
     * Tells whether a replica is moving here that the group cannot count on yet. That is certain only if the move began during this run, as
     * an earlier run may have become a voter.
     */
    private boolean isJoining(GroupEntry group, Layout first) {
        int number = group.number();
        LocalReplica replica = running.get(number);
        boolean heldAtStart =
                number <= first.highestGroup() && first.group(number).holders().contains(control.self());
        return group.isMoving() && !heldAtStart && (replica == null || !replica.hasVoted());
    }

    /** Stops group 0 for good, as it lacks a version that this witness has seen. */
    public void stopDirectory(String witness) {
        LocalReplica replica = running.get(Directory.GROUP);
        if (replica != null) {
            replica.tell(supervisor -> supervisor.stopFork(witness));
        }
    }

    /** Asks each replica for a report, which completes on its loop. */
    public List<CompletableFuture<ReplicaReport>> reports() {
        // One that is being discarded would pass for one that has stopped and needs an operator.
        return running.entrySet().stream()
                .filter(entry -> !going.contains(entry.getKey()))
                .map(entry -> entry.getValue().report())
                .toList();
    }

    /** Returns the replicas that vote in a group that has a leader, by group. */
    Map<Integer, LocalReplica> caughtUpVoters() {
        Map<Integer, LocalReplica> voters = new TreeMap<>(running);
        voters.values().removeIf(replica -> !replica.isCaughtUpVoter() || replica.isFarBehind());
        return voters;
    }

    public boolean couldHandOverData() {
        return leadersOfData().entrySet().stream().anyMatch(entry -> hasFitVoter(entry.getKey(), entry.getValue()));
    }

    private boolean hasFitVoter(int group, LocalReplica replica) {
        return replica.otherVoters().stream()
                .anyMatch(voter -> control.paths().liveness().isFitToLead(voter, group));
    }

    /** Starts handing over the data groups that this server leads, as it is about to stop. */
    public void handOverData() {
        leadersOfData().values().forEach(replica -> replica.tell(ReplicaSupervisor::beginStopping));
    }

    /** Starts handing over every group that this server leads. */
    public void beginStopping() {
        stopping = true;
        running.values().forEach(replica -> replica.tell(ReplicaSupervisor::beginStopping));
    }

    /** Tells whether this server still leads a group, or is needed in an election, that another server could win. */
    public boolean isHandingOver() {
        return running.entrySet().stream()
                .anyMatch(entry -> !entry.getValue().followsAnother() && hasFitVoter(entry.getKey(), entry.getValue()));
    }

    /** Stops the replicas, and closes their files. */
    public CompletableFuture<Void> close(boolean isPlanned) {
        CompletableFuture<Void> closed =
                closeServices().thenCompose(all -> isPlanned ? host.closeForRestart() : host.close());
        running.clear();
        return closed;
    }

    /** Does the same, but goes on reporting on them. */
    public CompletableFuture<Void> stopAll() {
        return closeServices().thenCompose(all -> host.close());
    }

    private CompletableFuture<Void> closeServices() {
        stopping = true;
        List<CompletableFuture<Void>> closed = new ArrayList<>();
        for (LocalReplica replica : running.values()) {
            var done = new CompletableFuture<Void>();
            replica.tell(supervisor -> {
                supervisor.close();
                done.complete(null);
            });
            closed.add(done);
        }
        return CompletableFuture.allOf(closed.toArray(CompletableFuture<?>[]::new));
    }

    /** Discarding cannot be undone, so it takes both a fresh directory and a replica that sees itself left out, or the survivor's word. */
    private void discardIfUnwanted(int group, LocalReplica replica, Directory fresh) {
        boolean isRetired = fresh.layout().isRetired(group);
        if (stopping
                || fresh.layout().group(group).holders().contains(control.self())
                || (isRetired
                        ? isWitnessOf.test(group) || host.forkedGroups().contains(group)
                        : replica.isCaughtUpVoter())) {
            return;
        }
        GroupEntry entry = fresh.layout().group(group);
        boolean toldToLeave =
                entry.leaving().contains(control.self()) || fresh.layout().isRemoved(control.self());
        if (!going.add(group)) {
            return;
        }
        replica.tell(supervisor -> {
            boolean discarded =
                    isRetired ? supervisor.discardRetired() : supervisor.discardIfObsolete(toldToLeave, entry);
            control.loop().execute(() -> {
                going.remove(group);
                if (discarded) {
                    running.remove(group, replica);
                }
            });
        });
    }

    /** A leader works much harder than a follower, so the groups that this server should lead are kept apart. */
    private Loop loopFor(GroupEntry group) {
        if (group.number() == Directory.GROUP) {
            return control.loop();
        }
        boolean meantToLead = group.preferredLeader() == control.self();
        return Collections.min(
                storeLoops,
                Comparator.<Loop>comparingLong(loop -> countOn(loop, replica -> replica.meantToLead == meantToLead))
                        .thenComparingLong(loop -> countOn(loop, replica -> true)));
    }

    private long countOn(Loop loop, Predicate<LocalReplica> kind) {
        return running.values().stream()
                .filter(replica -> replica.loop.equals(loop))
                .filter(kind)
                .count();
    }
}
