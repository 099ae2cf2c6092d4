package dev.hawser.server.admin;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.server.admin.ClusterStatus.CommitInDoubt;
import dev.hawser.server.admin.ClusterStatus.HotObject;
import dev.hawser.server.admin.ClusterStatus.ServerStatus;
import dev.hawser.server.admin.ClusterStatus.SlowHolder;
import dev.hawser.server.admin.ClusterStatus.SlowSubscriber;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.IndexEntry;
import dev.hawser.server.directory.KeeperChoice;
import dev.hawser.server.directory.Keepers;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Member;
import dev.hawser.server.directory.Merges;
import dev.hawser.server.directory.Provenance;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Splits;
import dev.hawser.server.directory.StoreSet;
import dev.hawser.server.gateway.GatewayReport;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.placement.Placer;
import dev.hawser.server.placement.Planner;
import dev.hawser.server.placement.ReplicaReport;
import dev.hawser.server.placement.Rooms;
import dev.hawser.server.store.GroupReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes one status of the directory and the servers' replies. */
final class StatusDigest {
    private static final int LISTED = 10;
    private static final int LISTED_DOUBTS = 100;
    /** The alert for a slow subscriber has the same limit. */
    private static final long FAR_BEHIND_MICROS = Micros.ofSeconds(10);

    /** A slow holder is always listed, but one that is merely distant needs no operator. */
    private static final long TROUBLESOME_TURN_MICROS = Micros.ofMillis(500);

    private static final int FIRST_VERSION_WITH_NUMBERS_BY_VALUE = 11;

    /** A failover decides its attempts well within this. */
    private static final long LONG_UNDECIDED_MICROS = Micros.ofSeconds(5);

    private final Directory directory;
    private final Map<Integer, Survey.Reply> replies;
    private final Set<Integer> slowHere;
    private final IntPredicate lacksKeepers;
    private final List<Paths.Cut> cuts;
    private final Set<Rooms.Misfit> misfits;
    private final Rooms rooms;
    private final List<SurveyedGroup> groups;

    StatusDigest(
            Directory directory,
            Map<Integer, Survey.Reply> replies,
            Set<Integer> slowHere,
            IntPredicate lacksKeepers,
            List<Paths.Cut> cuts,
            Rooms rooms) {
        this.rooms = rooms;
        misfits = rooms.misfits();
        this.slowHere = slowHere;
        this.lacksKeepers = lacksKeepers;
        this.cuts = cuts;
        this.directory = directory;
        this.replies = replies;
        groups = directory.layout().groups().stream()
                .filter(group -> !directory.layout().isRetired(group.number()))
                .map(group -> new SurveyedGroup(group, replies))
                .toList();
    }

    ClusterStatus status() {
        Layout layout = directory.layout();
        List<String> unsettled = unsettled();
        return new ClusterStatus(
                Directory.nameOf(directory.cluster()),
                directory.version(),
                directory.releases().version(),
                directory.releases().awaitingUpgrade(layout),
                layout.replicas(),
                directory.shares().count(),
                directory.provenance().phase(),
                directory.provenance().outcomesFrom(),
                readOnly(),
                problems(),
                unsettled.isEmpty(),
                Stream.concat(unfit(), unsettled.stream()).toList(),
                layout.storeSet().asked(),
                merge(),
                splits(),
                steps(),
                layout.members().stream().map(this::describe).toList(),
                groups.stream().map(group -> group.status(directory.shares())).toList(),
                directory.shares().moving().stream()
                        .map(share -> new ClusterStatus.MovingShare(
                                share.name(), share.group(), share.movingTo(), share.callingOff()))
                        .toList(),
                inDoubt(),
                hottest(),
                slowHolders(),
                slowest(),
                HistoryStatus.of(directory.layout(), replies));
    }

    private ReadOnlyStatus readOnly() {
        return ReadOnlyStatus.of(directory.readOnly(), groups);
    }

    /** Returns what is not yet where the directory wants it. */
    private List<String> unsettled() {
        List<String> reasons = new ArrayList<>();
        Layout layout = directory.layout();
        if (layout.merges().isUnderWay() || layout.splits().isUnderWay()) {
            reasons.add("groups are being merged or split");
        }
        if (!directory.shares().moving().isEmpty()) {
            reasons.add("shares are moving");
        }
        directory
                .colocations()
                .membersIn(directory.shares())
                .filter(directory::isStray)
                .findFirst()
                .ifPresent(share -> reasons.add(
                        "share '%s' waits for its next move, to the group of its colocation".formatted(share.name())));
        replies.forEach((server, reply) -> {
            // A replica that is still being discarded can be what the next move waits for.
            // A server that is down, or is no longer a store, discards nothing, and no move goes to it.
            if (layout.members().stream()
                            .anyMatch(entry ->
                                    entry.id() == server && entry.member().store())
                    && layout.groups().stream()
                            .anyMatch(group -> group.leaving().contains(server))) {
                reasons.add("server %d is discarding a replica".formatted(server));
            }
            if (reply.report().history().fetching()) {
                reasons.add("server %d is fetching history".formatted(server));
            }
        });
        if (!areKeepersSettled()) {
            reasons.add("the set of stores, or of time keepers, is changing");
        }
        groups.stream()
                .filter(group -> !group.isSettled())
                .forEach(group -> reasons.add("the replicas and the leader of group %d are finding their places"
                        .formatted(group.entry.number())));
        Set<Integer> up = replies.keySet();
        if (!Planner.next(layout, new Planner.Health(up, up, Set.of(), slowStores(), misfits))
                .isEmpty()) {
            reasons.add("a replica or a lead is about to move");
        }
        return reasons;
    }

    private boolean areKeepersSettled() {
        StoreSet stores = directory.layout().storeSet();
        int version = directory.releases().version();
        return !stores.isChanging()
                && (version < Keepers.FIRST_VERSION
                        || stores.asked()
                                .equals(new KeeperChoice(directory.layout(), version, this::hasSoundDisk)
                                        .among(stores.members())))
                && stores.members().equals(directory.layout().nextStores(replies::containsKey));
    }

    /** Returns the reasons for which servers fail their probe of readiness. */
    private Stream<String> unfit() {
        return directory.layout().members().stream()
                .map(server -> replies.get(server.id()))
                .filter(Objects::nonNull)
                .map(Survey.Reply::report)
                .filter(report -> !report.whyUnfit().isEmpty())
                .map(report -> "server %d is not ready, as %s".formatted(report.id(), report.whyUnfit()));
    }

    private boolean hasSoundDisk(int server) {
        Survey.Reply reply = replies.get(server);
        return reply != null
                && reply.report().diskFailure() == null
                && !reply.report().diskHangs();
    }

    /** Servers may judge differently, and only the directory's leader moves leads. So its judgement counts, if it has told it. */
    private Set<Integer> slowStores() {
        return Optional.ofNullable(replies.get(groups.get(Directory.GROUP).leader()))
                .map(reply -> reply.report().slowStores())
                .map(Set::copyOf)
                .orElse(slowHere);
    }

    private List<Integer> groupsWithNowhereToGo(ServerEntry server) {
        List<Integer> stores = directory.layout().activeStores();
        return directory.layout().groups().stream()
                .filter(group -> !stores.contains(server.id()) && group.wanted().contains(server.id()))
                .filter(group -> {
                    List<Integer> others = stores.stream()
                            .filter(store -> !group.wanted().contains(store))
                            .toList();
                    return !others.isEmpty()
                            && others.stream()
                                    .allMatch(store -> misfits.contains(new Rooms.Misfit(group.number(), store)));
                })
                .map(GroupEntry::number)
                .toList();
    }

    private ClusterStatus.@Nullable Merge merge() {
        List<Integer> all = directory.layout().dataGroups();
        return directory.layout().merges().isUnderWay()
                ? new ClusterStatus.Merge(
                        directory.shares().count() - directory.shares().countIn(Merges.SURVIVOR),
                        all.subList(1, all.size()))
                : null;
    }

    private List<ClusterStatus.Split> splits() {
        Splits splits = directory.layout().splits();
        List<ClusterStatus.Split> listed = new ArrayList<>();
        for (Splits.Split split : splits.latest()) {
            long moving = directory.shares().moving().stream()
                    .filter(share -> share.group() == split.from() && share.movingTo() == split.to())
                    .count();
            int left = listed.isEmpty() ? splits.waiting().size() + (int) moving : 0;
            listed.add(new ClusterStatus.Split(split.from(), split.to(), split.shares(), left, split.reason()));
        }
        return listed;
    }

    /** Earlier steps may have been taken by other leaders of the directory. */
    private List<Placer.PastStep> steps() {
        List<Placer.PastStep> steps = replies.values().stream()
                .flatMap(reply -> reply.report().steps().stream())
                .toList();
        return highest(steps, step -> -step.ageMicros(), LISTED);
    }

    private List<String> problems() {
        List<String> problems = new ArrayList<>();
        Set<Integer> forked = new HashSet<>();
        replies.forEach((server, reply) -> {
            String fork = reply.report().fork();
            if (fork != null) {
                forked.add(server);
                problems.add(fork);
            }
        });
        // To start servers would be the wrong advice if a fork has stopped it.
        groups.stream()
                .filter(group -> group.leader() != 0 || Collections.disjoint(group.entry.holders(), forked))
                .filter(group -> !group.awaitsOnlyWitnesses())
                .forEach(group -> group.trouble().ifPresent(problems::add));
        // Commands that wait show only the first problem, and a stopped group is often the cause of this one.
        problems.addAll(problemsWithTime());
        groups.stream()
                .flatMap(group -> group.leadersReport().stream())
                .flatMap(report -> report.lostShares().stream())
                .map(share ->
                        "share '%s' is unavailable, as a group has lost its move. Delete the share, or run 'hawser recover'"
                                .formatted(nameOf(share)))
                .forEach(problems::add);
        for (ServerEntry server : directory.layout().members()) {
            Survey.Reply reply = replies.get(server.id());
            if (reply == null && server.standing() == ServerEntry.Standing.LEAVING) {
                problems.add((groups.stream()
                                        .anyMatch(group -> group.entry.holders().contains(server.id()))
                                ? "server %d is down, and its replicas have yet to be rebuilt"
                                        + (directory.layout().replicas() == 1
                                                ? ". Start it, as it has the only copy of their data or history"
                                                : "")
                                : "server %d is down, and has yet to leave the set of stores, which takes a leader in every group")
                        .formatted(server.id()));
            } else if (reply == null) {
                problems.add(
                        "server %d (%s) does not answer. Start it, or if it is gone for good, run 'hawser remove %d'"
                                .formatted(server.id(), server.member().address(), server.id()));
            } else if (reply.report().diskFailure() != null) {
                problems.add(
                        "the disk of server %d has failed (%s). Make room on it or replace it, and restart the server"
                                .formatted(server.id(), reply.report().diskFailure()));
            } else if (reply.report().diskHangs()) {
                problems.add("the disk of server %d hangs. Check it, and restart no other server meanwhile"
                        .formatted(server.id()));
            } else if (reply.report().diskIsSlow()) {
                problems.add(
                        "the disk of server %d is too slow to commit on. Check it, and restart no other server meanwhile"
                                .formatted(server.id()));
            } else if (reply.report().isStopping()) {
                problems.add("server %d is stopping. Restart no other server until it is back".formatted(server.id()));
            }
            if (reply != null && reply.report().witnesses().count() > 0) {
                AwaitedWitnesses witnesses = reply.report().witnesses();
                problems.add(
                        ("server %d has started, and elects no leader until %d of servers %s have said whether its volume"
                                        + " was rolled back. Start them, or if they are gone for good and a group is down, run 'hawser recover'")
                                .formatted(server.id(), witnesses.count(), witnesses.stores()));
            }
            if (reply != null && !reply.report().certificateProblem().isEmpty()) {
                problems.add(
                        "server %d: %s".formatted(server.id(), reply.report().certificateProblem()));
            }
            if (reply != null && reply.report().memoryShortage() != null) {
                problems.add(reply.report().memoryShortage());
            }
            if (reply != null && reply.report().diskFailure() == null && !forked.contains(server.id())) {
                problems.addAll(lostReplicas(server, reply.report()));
            }
            if (reply != null && reply.report().heap().level() != Heap.Level.ROOMY) {
                problems.add(reply.report().heap().describe(server.id()));
            }
            List<Integer> stuck = groupsWithNowhereToGo(server);
            if (!stuck.isEmpty()) {
                problems.add(
                        "server %d keeps its replicas of groups %s, as no other store has room for them. Raise 'memory', or add a store"
                                .formatted(server.id(), stuck));
            }
            List<Integer> outOfReach =
                    reply == null ? List.of() : ledButOutOfReach(reply.report().gateway());
            if (!outOfReach.isEmpty()) {
                problems.add(
                        "gateway %d cannot reach groups %s, so their shares are unavailable to its processes. Check its network"
                                .formatted(server.id(), outOfReach));
            }
            boolean isStarting = reply != null
                    && server.member().store()
                    && !reply.report().ready()
                    && reply.report().diskFailure() == null
                    && !forked.contains(server.id());
            List<Integer> behind = groups.stream()
                    .filter(group -> group.isFarBehind(server.id()) || (isStarting && group.awaitsStartOn(server.id())))
                    .map(group -> group.entry.number())
                    .toList();
            if (!behind.isEmpty()) {
                problems.add(("server %d is far behind in groups %s. Restart no other server until it has caught up. If"
                                + " it does not, check its disk, its network and its load")
                        .formatted(server.id(), behind));
            }
        }
        for (Paths.Cut cut : cuts) {
            if (replies.containsKey(cut.one()) && replies.containsKey(cut.other())) {
                problems.add(
                        "the path between servers %d and %d is cut. Mend the network, and restart no server meanwhile"
                                .formatted(cut.one(), cut.other()));
            }
        }
        int overloaded = replies.values().stream()
                .map(reply -> reply.report().gateway())
                .filter(Objects::nonNull)
                .mapToInt(GatewayReport::overloadedSessions)
                .sum();
        if (overloaded > 0) {
            problems.add(
                    ("overload: calls of %d %s are being refused. Their errors say whether a hot object is the cause."
                                    + " If not, look at the load of those processes and of the servers")
                            .formatted(overloaded, overloaded == 1 ? "process" : "processes"));
        }
        for (SlowSubscriber slow : slowest()) {
            GatewayReport.Subscriber subscriber = slow.subscriber();
            if (subscriber.lagMicros() > FAR_BEHIND_MICROS) {
                problems.add(
                        ("subscriber '%s' (session %d at gateway %d) is %d s behind. Nobody else waits for it. Check"
                                        + " its link and its load, or have it open fewer shares")
                                .formatted(
                                        subscriber.identity(),
                                        subscriber.session(),
                                        slow.gateway(),
                                        subscriber.lagMicros() / Micros.ofSeconds(1)));
            }
        }
        for (SlowHolder holder : slowHolders()) {
            if (holder.heldMicros() >= TROUBLESOME_TURN_MICROS) {
                problems.add(
                        ("a slow holder, transaction '%s' at gateway %d, has kept others from an object in share '%s'"
                                        + " for %d ms. Make its body quicker, or let it work on objects of its own")
                                .formatted(
                                        holder.label(), holder.gateway(), holder.share(), holder.heldMicros() / 1_000));
            }
        }
        if (directory.layout().merges().phase() == Merges.Phase.MOVING_SHARES
                && directory.shares().moving().isEmpty()) {
            Optional.ofNullable(rooms.obstacleToMerge())
                    .ifPresent(obstacle ->
                            problems.add("the merge waits, as " + obstacle + ", or run 'hawser merge --call-off'"));
        }
        problems.addAll(longUndecided());
        problems.addAll(duplicatesInUniqueIndexes());
        readOnly().problem(groups).ifPresent(problems::add);
        problems.addAll(HistoryStatus.of(directory.layout(), replies).problems());
        if (directory.provenance().phase() != Provenance.Phase.SERVING) {
            problems.add("the cluster serves nothing until 'hawser restore' has finished");
        }
        List<String> closed = directory.shares().stream()
                .filter(share -> directory.provenance().closedShares().contains(share.id()))
                .map(share -> "'" + share.name() + "'")
                .toList();
        if (!closed.isEmpty()) {
            problems.add(
                    ("a recovery may have lost or torn commits of %d shares, such as %s, so only operators can open them. Check"
                                    + " them against its report, mend them, and run 'hawser recover reopen'")
                            .formatted(
                                    closed.size(), String.join(", ", closed.subList(0, Math.min(5, closed.size())))));
        }
        List<String> filling = directory.shares().stream()
                .filter(ShareEntry::isClosed)
                .map(share -> "'" + share.name() + "'")
                .toList();
        if (!filling.isEmpty()) {
            problems.add(
                    ("an import or a restore keeps %d shares closed, such as %s, and the feeds and indexes that cover them wait."
                                    + " If it was interrupted, run it again, or run 'hawser discard'. After a restore, run 'hawser reopen'")
                            .formatted(
                                    filling.size(),
                                    String.join(", ", filling.subList(0, Math.min(5, filling.size())))));
        }
        for (IndexEntry index : directory.indexes().all()) {
            List<ShareEntry> strays = index.straysAmong(directory.shares());
            if (!strays.isEmpty()) {
                problems.add(
                        ("a recovery has left %d shares of the unique index '%s' outside group %d, such as '%s'. Its lookups, and commits"
                                        + " that set its values, wait while they move back. If that does not end, make room, or drop the index")
                                .formatted(
                                        strays.size(),
                                        index.name(),
                                        index.home(),
                                        strays.get(0).name()));
            }
        }
        return problems;
    }

    /** An upgrade can reveal some, and waits for a status without problems before each restart. So they are named only after it. */
    private List<String> duplicatesInUniqueIndexes() {
        return groups.stream()
                .filter(group -> directory.releases().version() >= FIRST_VERSION_WITH_NUMBERS_BY_VALUE)
                .flatMap(group -> group.leadersReport().stream())
                .flatMap(report -> report.duplicatedIndexes().stream())
                .distinct()
                .map(name ->
                        ("the unique index '%s' has older entries that share a value, as 5 and 5.00 do. It refuses new ones."
                                        + " Run its 'hawser index create' again to see them, and change or delete all but one")
                                .formatted(name))
                .toList();
    }

    /** Names the oldest attempt of each group that has waited for seconds. */
    private List<String> longUndecided() {
        Set<Integer> named = new HashSet<>();
        return inDoubt().stream()
                .filter(attempt -> attempt.ageMicros() >= LONG_UNDECIDED_MICROS && named.add(attempt.heldBy()))
                .map(attempt ->
                        ("transaction %s has been undecided in group %d for %d s, and %s. It needs the leaders of groups %s."
                                        + " If those run and reach each other, restart the leader of group %2$d")
                                .formatted(
                                        attempt.id(),
                                        attempt.heldBy(),
                                        attempt.ageMicros() / Micros.ofSeconds(1),
                                        attempt.parked()
                                                ? "its objects are in doubt"
                                                : "the views of its shares stand still",
                                        attempt.groups()))
                .toList();
    }

    private List<String> problemsWithTime() {
        StoreSet set = directory.layout().storeSet();
        IntPredicate keepsTime = store -> {
            Survey.Reply reply = replies.get(store);
            return reply != null && reply.report().keepsTime() && reply.report().diskFailure() == null;
        };
        if (set.version() == 0) {
            return List.of("nothing commits until the directory (group 0) has had a leader in this release");
        }
        if (set.needsRounds() && !set.hasMajority(keepsTime)) {
            return List.of(
                    ("nothing commits, as several groups need a majority of the time keepers %s, and stores %s are down or have yet to"
                                    + " learn the time. Start the stores that are down, or run 'hawser remove' for those that are gone for good")
                            .formatted(
                                    set.asked(),
                                    set.asked().stream()
                                            .filter(store -> !keepsTime.test(store))
                                            .toList()));
        }
        List<String> ofLeaders = directory.layout().dataGroups().stream()
                .filter(lacksKeepers::test)
                .map(group ->
                        "the leader of group %d reaches no majority of the time keepers %s, so it commits nothing. Check its network"
                                .formatted(group, set.asked()))
                .toList();
        if (!ofLeaders.isEmpty()) {
            return ofLeaders;
        }
        return replies.entrySet().stream()
                .filter(entry -> entry.getValue().report().lacksMajority())
                .map(entry ->
                        "gateway %d reaches no leader that has a majority of the time keepers, so it refuses commits. Check its network"
                                .formatted(entry.getKey()))
                .toList();
    }

    /** Names the replicas that a server should run and does not, though it answers and its disk works. */
    private List<String> lostReplicas(ServerEntry server, ServerReport report) {
        List<String> problems = new ArrayList<>();
        List<Integer> stopped = report.replicas().stream()
                .filter(replica -> replica.status().role() == ReplicaStatus.Role.STOPPED)
                .map(ReplicaReport::group)
                .toList();
        if (!stopped.isEmpty()) {
            problems.add(
                    ("server %d has stopped its replicas of groups %s, as they hold commits that those groups may have"
                                    + " lost. Restart no other server. See 'When a replica has stopped' in docs/operations.md")
                            .formatted(server.id(), stopped));
        }
        List<Integer> held = directory.layout().groups().stream()
                .filter(group -> group.holders().contains(server.id()))
                .map(GroupEntry::number)
                .toList();
        if (!server.member().store() && !held.isEmpty()) {
            problems.add(
                    ("server %d runs without the role 'store', so groups %s lack a replica. Restart no other server."
                                    + " Give it that role again, or add a store and run 'hawser drain %d'")
                            .formatted(server.id(), held, server.id()));
        }
        return problems;
    }

    /** A group that has no leader is reported once, and not for each gateway. */
    private List<Integer> ledButOutOfReach(@Nullable GatewayReport gateway) {
        return groups.stream()
                .filter(group -> gateway != null
                        && group.leader() != 0
                        && gateway.unreachableGroups().contains(group.entry.number()))
                .map(group -> group.entry.number())
                .toList();
    }

    private ServerStatus describe(ServerEntry server) {
        Member member = server.member();
        Survey.Reply reply = replies.get(server.id());
        List<String> roles = new ArrayList<>();
        if (member.store()) {
            roles.add("store");
        }
        if (member.gateway()) {
            roles.add("gateway");
        }
        return new ServerStatus(
                member.id(),
                member.address(),
                roles,
                member.zone(),
                server.standing(),
                reply != null,
                reply != null && reply.report().ready(),
                (int) groups.stream()
                        .filter(group -> group.entry.holders().contains(member.id()))
                        .count(),
                (int) groups.stream()
                        .filter(group -> group.leader() == member.id())
                        .count(),
                reply == null ? 0 : reply.usage().cpuMicros(),
                reply == null ? 0 : reply.usage().liveHeapBytes(),
                reply == null ? 0 : reply.report().heap().dataBytes(),
                reply == null ? 0 : reply.report().heap().heapBytes(),
                reply == null ? null : reply.report().gateway());
    }

    private List<CommitInDoubt> inDoubt() {
        List<CommitInDoubt> found = new ArrayList<>();
        for (SurveyedGroup group : groups) {
            for (GroupReport.InDoubt attempt :
                    group.leadersReport().map(GroupReport::undecided).orElse(List.of())) {
                found.add(new CommitInDoubt(
                        attempt.id().toString(),
                        group.entry.number(),
                        attempt.groups(),
                        attempt.ageMicros(),
                        attempt.parked()));
            }
        }
        return highest(found, CommitInDoubt::ageMicros, LISTED_DOUBTS);
    }

    private List<HotObject> hottest() {
        List<HotObject> found = new ArrayList<>();
        for (SurveyedGroup group : groups) {
            for (GroupReport.HotObject object :
                    group.leadersReport().map(GroupReport::hottest).orElse(List.of())) {
                found.add(new HotObject(nameOf(object.share()), object.key(), object.losses(), object.label()));
            }
        }
        return highest(found, HotObject::losses, LISTED);
    }

    private List<SlowHolder> slowHolders() {
        List<SlowHolder> found = groups.stream()
                .flatMap(group -> group.leadersReport().stream())
                .flatMap(report -> report.slowHolders().stream())
                .map(holder -> new SlowHolder(
                        nameOf(holder.share()), holder.key(), holder.label(), holder.gateway(), holder.heldMicros()))
                .toList();
        return highest(found, SlowHolder::heldMicros, LISTED);
    }

    private String nameOf(int share) {
        ShareEntry entry = directory.shares().get(share);
        return entry == null ? "#" + share : entry.name();
    }

    private List<SlowSubscriber> slowest() {
        List<SlowSubscriber> found = new ArrayList<>();
        replies.forEach((server, reply) -> {
            GatewayReport gateway = reply.report().gateway();
            if (gateway != null) {
                gateway.slowest().forEach(subscriber -> found.add(new SlowSubscriber(server, subscriber)));
            }
        });
        return highest(found, slow -> slow.subscriber().lagMicros(), LISTED);
    }

    private static <T> List<T> highest(List<T> items, ToLongFunction<T> measure, int count) {
        return items.stream()
                .sorted(Comparator.comparingLong(measure).reversed())
                .limit(count)
                .toList();
    }
}
