package dev.hawser.server.admin;

import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.log.Reach;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.server.admin.ClusterStatus.ReplicaState;
import dev.hawser.server.admin.ClusterStatus.Role;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Outage;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.directory.copy.LeftBehind;
import dev.hawser.server.placement.ReplicaReport;
import dev.hawser.server.store.GroupReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** One group, as the replicas that answered a survey describe it. */
final class SurveyedGroup {
    private static final int NAMED_SHARES = 10;

    final GroupEntry entry;
    private final Map<Integer, ReplicaReport> byServer = new TreeMap<>();
    private final Map<Integer, Survey.Reply> replies;
    private final int leader;

    SurveyedGroup(GroupEntry entry, Map<Integer, Survey.Reply> replies) {
        this.entry = entry;
        this.replies = replies;
        replies.forEach((server, reply) -> reply.report().replicas().stream()
                .filter(replica ->
                        replica.group() == entry.number() && entry.holders().contains(server))
                .forEach(replica -> byServer.put(server, replica)));
        leader = byServer.entrySet().stream()
                .filter(replica -> replica.getValue().status().role() == ReplicaStatus.Role.LEADER)
                .max(Comparator.comparingInt(
                        replica -> replica.getValue().status().term()))
                .map(Map.Entry::getKey)
                .orElse(0);
    }

    /** Returns the leader's server, or 0. */
    int leader() {
        return leader;
    }

    Optional<GroupReport> leadersReport() {
        return Optional.ofNullable(byServer.get(leader)).map(ReplicaReport::store);
    }

    /** Returns the servers whose replicas are running. */
    List<Integer> running() {
        return entry.holders().stream()
                .filter(server -> roleOf(server) != Role.DOWN && roleOf(server) != Role.STOPPED)
                .toList();
    }

    /** Returns the stores that a force of the directory has stopped, and that have a replica by the versions which it has lost. */
    List<Integer> leftBehind() {
        return replies.keySet().stream()
                .filter(server -> {
                    LeftBehind held =
                            Objects.requireNonNull(replies.get(server)).report().leftBehind();
                    return held != null
                            && entry.number() != Directory.GROUP
                            && held.groups().stream()
                                    .anyMatch(lost ->
                                            lost.number() == entry.number() && lost.addedIn() == entry.addedIn());
                })
                .sorted()
                .toList();
    }

    /** Tells whether any replica knows of a leader, which may itself be out of this server's reach. */
    boolean isLed() {
        return running().stream()
                .anyMatch(server ->
                        Objects.requireNonNull(byServer.get(server)).status().leader() != 0);
    }

    /** Returns what an order to force the running replicas must name. */
    List<Outage> outages() {
        List<Outage> reported = running().stream()
                .map(server -> Objects.requireNonNull(byServer.get(server)).outage())
                .toList();
        Reach furthest = reported.stream().map(Outage::furthest).reduce(Reach.NONE, Reach::max);
        Position floor = reported.stream().map(Outage::floor).reduce(entry.floor(), Position::max);
        return reported.stream().map(outage -> outage.reaching(furthest, floor)).toList();
    }

    /**
     * Says so if the log that leads, or that a force would go on from, has been forced to go on without the floor, which another server has.
     * As a rule that server has the true history. But the directory may be the one that is out of date, so the choice is the operator's.
     */
    Optional<String> rivalry() {
        Optional<ReplicaReport> best = leader != 0
                ? Optional.ofNullable(byServer.get(leader))
                : running().stream()
                        .map(server -> Objects.requireNonNull(byServer.get(server)))
                        .max(Comparator.comparing(SurveyedGroup::lastOf));
        if (entry.number() == Directory.GROUP || best.isEmpty()) {
            return Optional.empty();
        }
        ReplicaReport rival = best.get();
        // A leader waits only if the group has moved, and knows no more of the other logs than where they end.
        if (leader != 0 && (rival.isCleared() || rival.status().electors().containsAll(entry.holders()))) {
            return Optional.empty();
        }
        List<Integer> passedOver = serversWhere(replica -> rival.gaps().passOver(entry.floor(), lastOf(replica))
                && (leader != 0 || !replica.gaps().cover(entry.floor())));
        if (passedOver.isEmpty()) {
            return Optional.empty();
        }
        List<Integer> forced = serversWhere(replica -> replica.gaps().cover(entry.floor())
                && !passedOver.contains(replica.outage().server()));
        return Optional.of(
                ("group %d has two histories: an earlier force has made servers %s go on without confirmed commits that"
                                + " servers %s have. Only one side's commits can be kept, and the forced side may have confirmed some"
                                + " since. Save the folders of all these servers, and see 'When a group has two histories' in docs/operations.md")
                        .formatted(entry.number(), forced, passedOver));
    }

    private boolean isHeldUp() {
        ReplicaReport leading = byServer.get(leader);
        return leading != null
                && entry.number() != Directory.GROUP
                && !leading.isCleared()
                && leading.gaps().cover(entry.floor());
    }

    private List<Integer> serversWhere(Predicate<ReplicaReport> test) {
        return byServer.entrySet().stream()
                .filter(replica -> test.test(replica.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static Position lastOf(ReplicaReport replica) {
        return replica.outage().furthest().last();
    }

    boolean isMajorityRunning() {
        return running().size() > entry.wanted().size() / 2;
    }

    boolean isSettled() {
        return entry.led()
                && !entry.isMoving()
                && leader == entry.preferredLeader()
                && entry.wanted().stream().allMatch(server -> server == leader || roleOf(server) == Role.FOLLOWER)
                && entry.wanted().stream().noneMatch(this::isFarBehind);
    }

    /**
     * Tells whether a voter on the server lacks what the leader knew to be committed seconds ago. A count of entries
     * would not do, as a busy group commits many while the servers are being asked. In a quiet group a voter that is cut off
     * lacks nothing, so one counts too that hears no leader, if that is not just the moment of an election.
     */
    boolean isFarBehind(int server) {
        ReplicaReport replica = byServer.get(server);
        ReplicaReport leading = byServer.get(leader);
        return replica != null
                && leading != null
                && roleOf(server) != Role.LEARNER
                && roleOf(server) != Role.STOPPED
                && (replica.status().appliedIndex() < leading.overdueIndex()
                        || (replica.status().leader() == 0
                                && !Objects.requireNonNull(replies.get(server))
                                        .report()
                                        .ready()));
    }

    /** Tells whether the leader counts on a voter that cannot vote yet, as it has not been started or is still rejoining. */
    boolean awaitsStartOn(int server) {
        ReplicaReport leading = byServer.get(leader);
        return leading != null
                && (!byServer.containsKey(server) || roleOf(server) == Role.REJOINING)
                && entry.wanted().contains(server)
                && leading.status().voters().contains(server);
    }

    GroupStatus status(Shares shares) {
        long best = byServer.values().stream()
                .mapToLong(replica -> replica.status().appliedIndex())
                .max()
                .orElse(0);
        List<ReplicaState> replicas = new ArrayList<>();
        for (int server : entry.holders()) {
            ReplicaReport replica = byServer.get(server);
            long applied = replica == null ? 0 : replica.status().appliedIndex();
            replicas.add(new ReplicaState(server, roleOf(server), applied, replica == null ? 0 : best - applied));
        }
        List<ShareEntry> own = shares.inGroup(entry.number());
        Optional<GroupReport> store = leadersReport();
        return new GroupStatus(
                entry.number(),
                leader,
                entry.preferredLeader(),
                byServer.values().stream()
                        .mapToInt(replica -> replica.status().term())
                        .max()
                        .orElse(0),
                entry.wanted(),
                entry.isMoving(),
                replicas,
                own.size(),
                store.map(GroupReport::objects).orElse(0L),
                store.map(GroupReport::commits).orElse(0L),
                store.map(GroupReport::denials).orElse(0L),
                own.stream()
                        .limit(leader == 0 ? NAMED_SHARES : 0)
                        .map(ShareEntry::name)
                        .toList());
    }

    /** Says what is unavailable and what recovery needs, if the group has no leader, or one that waits for an operator. */
    Optional<String> trouble() {
        Optional<String> rivalry = rivalry();
        if (rivalry.isEmpty() && isHeldUp()) {
            return Optional.of(
                    ("group %d has a forced leader that does not serve until it has asked servers %s for commits that it"
                                    + " lacks. If this lasts, see 'When a group has two histories' in docs/operations.md")
                            .formatted(
                                    entry.number(),
                                    entry.holders().stream()
                                            .filter(server -> server != leader)
                                            .toList()));
        } else if (leader != 0 || rivalry.isPresent()) {
            return rivalry;
        }
        List<Integer> incomplete = entry.holders().stream()
                .filter(server -> byServer.containsKey(server)
                        && byServer.get(server).status().incomplete())
                .toList();
        if (incomplete.size() > entry.wanted().size() / 2) {
            return Optional.of(
                    ("group %d stays stopped, because servers %s have dropped damaged data or run on copied folders or old disks, and so confirmed"
                                    + " commits may be lost. Restore a backup, or go on from the most complete log with 'hawser"
                                    + " force-rejoin --group %d'. See 'When most replicas are damaged' in docs/operations.md")
                            .formatted(entry.number(), incomplete, entry.number()));
        }
        if (!entry.led()) {
            return Optional.of("group %d has not started yet. Its first start may need all of servers %s"
                    .formatted(entry.number(), entry.wanted()));
        }
        if (canElect()) {
            return Optional.of("group %d is electing a leader. If this lasts, check the network between servers %s"
                    .formatted(entry.number(), running()));
        }
        String effect = entry.number() == Directory.GROUP
                ? "group 0 (the directory) has no majority, so shares cannot be created or listed"
                : "group %d has no majority, so its shares are unavailable".formatted(entry.number());
        return Optional.of(effect + ". " + remedy());
    }

    /** It goes by the voters in the best log that may vote. During a move, those are not the wanted ones. */
    private boolean canElect() {
        List<Integer> voters = running().stream()
                .filter(server -> roleOf(server) == Role.FOLLOWER)
                .map(server -> Objects.requireNonNull(byServer.get(server)))
                .map(ReplicaReport::outage)
                .reduce((best, other) ->
                        best.furthest().last().isBefore(other.furthest().last()) ? other : best)
                .map(best -> Objects.requireNonNull(byServer.get(best.server()))
                        .status()
                        .electors())
                .orElse(List.of());
        return voters.stream().filter(server -> roleOf(server) == Role.FOLLOWER).count() > voters.size() / 2;
    }

    private String remedy() {
        List<Integer> running = running();
        List<Integer> missing = entry.holders().stream()
                .filter(server -> !running.contains(server))
                .toList();

        String force = "'hawser force-rejoin --group %d'".formatted(entry.number());
        if (missing.isEmpty()) {
            return "All its replicas are up, and recover by themselves once they hear each other"
                    + (entry.number() == Directory.GROUP ? "" : " and group 0 has a leader")
                    + ". If that does not happen"
                    + " because most have lost their data, " + force + " starts the group without it";
        } else if (isMajorityRunning()) {
            return "Replicas that have restarted may not vote until they have heard from all the others: start servers "
                    + missing + ". If those are gone for good, " + force
                    + " goes on without them, and may lose confirmed commits";
        }
        return "Start servers " + missing + ", with their disks if at all possible";
    }

    private Role roleOf(int server) {
        ReplicaReport replica = byServer.get(server);
        if (replica == null) {
            return Role.DOWN;
        }
        ReplicaReport leading = byServer.get(leader);
        boolean learns = leading != null && !leading.status().voters().contains(server);
        return switch (replica.status().role()) {
            case STOPPED -> Role.STOPPED;
            case REJOINING -> learns ? Role.LEARNER : Role.REJOINING;
            case LEADER, FOLLOWER -> server == leader ? Role.LEADER : learns ? Role.LEARNER : Role.FOLLOWER;
        };
    }
}
