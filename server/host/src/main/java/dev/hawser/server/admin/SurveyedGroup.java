package dev.hawser.server.admin;

import dev.hawser.replication.ReplicaStatus;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.server.admin.ClusterStatus.ReplicaState;
import dev.hawser.server.admin.ClusterStatus.Role;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.placement.ReplicaReport;
import dev.hawser.server.store.GroupReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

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
    private List<Integer> running() {
        return entry.holders().stream()
                .filter(server -> roleOf(server) != Role.DOWN && roleOf(server) != Role.STOPPED)
                .toList();
    }

    private boolean isMajorityRunning() {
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

    /** Tells whether all its servers run, but one has yet to hear from its witnesses. That server's own problem says what to do. */
    boolean awaitsOnlyWitnesses() {
        return replies.keySet().containsAll(entry.holders())
                && entry.holders().stream()
                        .anyMatch(server -> Objects.requireNonNull(replies.get(server))
                                        .report()
                                        .witnesses()
                                        .count()
                                > 0);
    }

    /** Says what is unavailable and what recovery needs, if the group has no leader. */
    Optional<String> trouble() {
        if (leader != 0) {
            return Optional.empty();
        }
        Optional<String> loss = lossThatStopsIt();
        if (loss.isPresent()) {
            return loss;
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

    /**
     * An incomplete replica catches up only from a leader, and no election counts it. One without it takes a majority that has run on. A
     * voter that does not answer may have done so.
     */
    private Optional<String> lossThatStopsIt() {
        List<Integer> voters = running().stream()
                .map(server -> Objects.requireNonNull(byServer.get(server)))
                .filter(replica -> replica.status().loss() == null)
                .max(Comparator.comparing(ReplicaReport::last))
                .map(best -> best.status().electors())
                .orElse(entry.holders());
        List<Integer> incomplete = incompleteAmong(voters);
        long mayHaveRunOn = voters.stream()
                .filter(server -> roleOf(server) == Role.FOLLOWER || !replies.containsKey(server))
                .count();
        if (incomplete.isEmpty() || mayHaveRunOn > voters.size() / 2) {
            return Optional.empty();
        }
        String cause = byServer.values().stream()
                .map(replica -> replica.status().loss())
                .filter(Objects::nonNull)
                .map(ReplicaStatus.Loss::witness)
                .filter(Objects::nonNull)
                .findFirst()
                .map("it lacks commits that %s has seen, so most of its volumes were rolled back. Stop"::formatted)
                .orElse(
                        ("servers %s have empty, damaged, copied or rolled-back data folders, which no election counts. If they"
                                        + " were started on the wrong folders, start them on the right ones. Otherwise stop")
                                .formatted(incomplete));
        return Optional.of(
                "group %d stays stopped, because %s all servers and run 'hawser recover' on every data folder that survives. It says whether anything is lost: see 'Recovery' in docs/operations.md"
                        .formatted(entry.number(), cause));
    }

    private List<Integer> incompleteAmong(List<Integer> servers) {
        return servers.stream()
                .filter(server -> byServer.containsKey(server)
                        && byServer.get(server).status().loss() != null)
                .toList();
    }

    /** It goes by the voters in the best log that may vote. During a move, those are not the wanted ones. */
    private boolean canElect() {
        List<Integer> voters = running().stream()
                .filter(server -> roleOf(server) == Role.FOLLOWER)
                .map(server -> Objects.requireNonNull(byServer.get(server)))
                .max(Comparator.comparing(ReplicaReport::last))
                .map(best -> best.status().electors())
                .orElse(List.of());
        return voters.stream().filter(server -> roleOf(server) == Role.FOLLOWER).count() > voters.size() / 2;
    }

    private String remedy() {
        List<Integer> running = running();
        List<Integer> missing = entry.holders().stream()
                .filter(server -> !running.contains(server))
                .toList();

        List<Integer> incomplete = incompleteAmong(entry.wanted());
        if (missing.isEmpty()) {
            return "All its replicas are up, and recover by themselves once they hear each other"
                    + (entry.number() == Directory.GROUP ? "" : " and group 0 has a leader");
        } else if (!incomplete.isEmpty()) {
            return ("Servers %s lack data, and may not vote. If servers %s are only cut off or paused, mend that. If they have"
                            + " stopped, start servers %s on their own data folders too, or run 'hawser recover'")
                    .formatted(incomplete, missing, incomplete);
        } else if (isMajorityRunning()) {
            return "Replicas that have restarted may not vote until they have heard from all the others: start servers "
                    + missing + ". If those are gone for good, run 'hawser recover'";
        }
        return "Start servers " + missing
                + ", with their disks if at all possible. If those are gone for good, run 'hawser recover'";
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
