package dev.hawser.replication.harness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.Replica.Notices;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.ReplicationSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run of random faults under load, followed by healing and a demand for progress. {@link History} checks
 * safety throughout. Disks are lost only within the promise: fewer than half of a group's voters at a time, until
 * they have rejoined. A group that needs the vote of such a disk must stay stopped, until the lost one turns up at a healing.
 */
public final class Storm {
    private static final int FAULTS = 40;
    private static final int KINDS = 18;
    private static final List<Notices> NOTICES = List.of(Notices.AHEAD, Notices.LATER, Notices.AHEAD, Notices.AT_ONCE);

    private final List<Integer> kinds =
            new ArrayList<>(IntStream.range(0, KINDS).boxed().toList());
    private final Cluster cluster;
    private final Random random;
    private final int replicas;
    private final Map<Integer, MemoryDisk> backups = new TreeMap<>();
    private final Map<Integer, MemoryDisk> lostDisks = new TreeMap<>();
    private final Set<Integer> forgetful = new TreeSet<>();
    private final Map<Integer, List<Integer>> wantedVoters = new TreeMap<>();
    private final boolean moves;

    private boolean loaded = true;
    private boolean hasTwins;
    private boolean hasPlannedRestarts;
    private @Nullable Node twin;

    public Storm(long seed) {
        random = new Random(new SplittableRandom(seed).split().nextLong());
        replicas = List.of(1, 3, 3, 3, 5, 5).get(random.nextInt(6));
        moves = random.nextInt(3) == 0;

        var settings = ReplicationSettings.tiny()
                .withSizes(1024 << random.nextInt(4), 128 << random.nextInt(4))
                .withCheckpointsAfter(2048L << random.nextInt(6), 40 << random.nextInt(4));
        cluster = new Cluster(seed, replicas + (moves ? 2 : 0), replicas, 1 + random.nextInt(2), settings);
    }

    /** Keeps to a few kinds of fault, and so reaches states that the other kinds would keep interrupting. */
    public Storm focused() {
        kinds.add(KINDS);
        Collections.shuffle(kinds, random);
        kinds.subList(3 + random.nextInt(6), kinds.size()).clear();
        kinds.add(KINDS - 1);
        return this;
    }

    /** Has busy replicas where other storms have paused servers. */
    public Storm withKeepAliveLoops() {
        cluster.withKeepAliveLoops();
        return this;
    }

    /** Gives one server a stand-in while it still runs. After each fault, each other server may hear either of the two. */
    public Storm withTwins() {
        hasTwins = true;
        return this;
    }

    /** Has a server stop on purpose after most faults. A later loss of its disk may bring back the one that it stopped with. */
    public Storm withPlannedRestarts() {
        hasPlannedRestarts = true;
        return this;
    }

    /** Returns a summary that differs if two runs did. */
    public String run() {
        cluster.nodes().forEach(Node::start);
        load();
        for (int i = 0; i < FAULTS; i++) {
            strike(cluster.nodes().get(random.nextInt(cluster.nodes().size())));
            if (hasPlannedRestarts) {
                restartOnPurpose();
            }
            if (hasTwins) {
                troubleWithTwin();
            }
            cluster.scheduler().runFor(random.nextLong(1L << (12 + random.nextInt(10))));
        }
        if (twin != null) {
            twin.crash();
            cluster.network().leadToTwin(Set.of());
        }
        heal();
        for (int second = 0; second < 3; second++) {
            cluster.runMillis(1_000);
            returnDisksThatAreNeeded();
        }
        loaded = false;
        for (int group = 0; group < cluster.groups(); group++) {
            demandProgress(group);
        }
        return cluster.committed() + " commands by " + cluster.scheduler().nowMicros();
    }

    private void load() {
        for (Node node : cluster.nodes()) {
            for (int group = 0; group < cluster.groups() && node.isUp(); group++) {
                work(node, group);
            }
        }
        for (int group = 0; group < cluster.groups() && twin != null && twin.isUp(); group++) {
            work(twin, group);
        }
        if (loaded) {
            cluster.scheduler().after(random.nextLong(1L << (10 + random.nextInt(8))), this::load);
        }
    }

    private void work(Node node, int group) {
        node.loop().execute(() -> {
            if (node.ledger(group).isLeading() && node.ledger(group).inFlight() < 4) {
                node.replica(group)
                        .announceCommits(NOTICES.get(cluster.history(group).size() / 16 % NOTICES.size()));
                node.propose(group, random.nextInt(20) == 0 ? random.nextInt(5_000) : 8 + random.nextInt(100));
            }
            List<Integer> wanted = wantedVoters.get(group);
            if (wanted != null) {
                node.replica(group).moveTowards(wanted);
            }
        });
    }

    private void strike(Node node) {
        int group = random.nextInt(cluster.groups());
        int other = 1 + random.nextInt(cluster.nodes().size());
        switch (kinds.get(random.nextInt(kinds.size()))) {
            case 0 -> node.crash();
            case 1 -> restart(node);
            case 2 -> cluster.leader(group).ifPresent(Node::restart);
            case 3 -> node.disk().cutPowerAfter(random.nextInt(40), node::crash);
            case 4 ->
                cluster.network().isolate(cluster.leader(group).orElse(node).id());
            case 5 -> cluster.network().drop(packet -> packet.from() == node.id() && packet.to() == other);
            case 6 -> partition();
            case 7 -> cluster.network().setTrouble(random.nextDouble(0.3));
            case 8 -> node.loop().pauseFor(random.nextLong(1_500_000));
            case 9 ->
                (random.nextBoolean() ? node.walLoop() : node.backgroundLoop()).pauseFor(random.nextLong(1_500_000));
            case 10 -> backups.put(node.id(), node.disk().copy());
            case 11, 12 ->
                loseDisk(random.nextBoolean() ? node : cluster.leader(group).orElse(node));
            case 13 ->
                cluster.leader(group).ifPresent(leader -> leader.replica(group).handOver(other));
            case 14 -> move(group);
            case 15 ->
                cluster.nodes().stream().filter(any -> random.nextInt(4) > 0).forEach(Node::restart);
            case KINDS -> discardLeavers(group);
            default -> {
                returnDisksThatAreNeeded();
                heal();
            }
        }
        cluster.nodes().stream()
                .filter(any -> !any.isUp() && random.nextInt(3) == 0)
                .forEach(Node::restart);
    }

    private void restartOnPurpose() {
        Node node = cluster.nodes().get(random.nextInt(cluster.nodes().size()));
        if (node.isUp()) {
            node.stopOnPurpose();
            cluster.scheduler().runFor(random.nextLong(1L << (12 + random.nextInt(9))));
            node.crash();
            backups.put(node.id(), node.disk().copy());
            if (random.nextInt(4) > 0) {
                node.restart();
            }
        }
    }

    private void troubleWithTwin() {
        Node node = cluster.nodes().get(random.nextInt(cluster.nodes().size()));
        if (twin == null && node.isUp() && random.nextInt(3) == 0 && mayForget(node)) {
            node.disk().cutPowerAfter(-1, () -> {});
            twin = cluster.startStandIn(
                    node.id(),
                    random.nextBoolean() ? new MemoryDisk() : node.disk().copy());
        } else if (twin != null && random.nextInt(4) == 0) {
            int side = random.nextInt(3) == 0 ? 0 : random.nextInt();
            Set<Integer> peers = cluster.nodes().stream()
                    .map(Node::id)
                    .filter(server -> (side >> server & 1) == 1)
                    .collect(Collectors.toSet());
            cluster.network().leadToTwin(peers);
            if (random.nextBoolean()) {
                int shared = twin.id();
                cluster.network()
                        .drop(packet -> !packet.touches(shared)
                                && peers.contains(packet.from()) != peers.contains(packet.to()));
            }
        }
    }

    /** Now and then an fsync has failed just before, and the system's cache outlives the process. */
    private void restart(Node node) {
        if (node.isUp() && random.nextInt(4) == 0) {
            node.disk().failNextSync();
            cluster.scheduler().runFor(random.nextLong(100_000));
            node.disk().setFailing(false);
            node.diskFailures().clear();
            node.disk().cutPowerAfter(-1, () -> {});
            node.kill();
            node.start();
        } else {
            node.restart();
        }
    }

    private void partition() {
        int side = random.nextInt();
        cluster.network().drop(packet -> (side >> packet.from() & 1) != (side >> packet.to() & 1));
    }

    private void move(int group) {
        if (moves) {
            List<Integer> servers =
                    new ArrayList<>(cluster.nodes().stream().map(Node::id).toList());
            Collections.shuffle(servers, random);
            int size = replicas == 1 ? 1 + 2 * random.nextInt(2) : replicas;
            wantedVoters.put(group, List.copyOf(servers.subList(0, size)));
        }
    }

    /** Does what a server does once a move is complete, while the next move may bring it back. */
    private void discardLeavers(int group) {
        List<Integer> wanted = wantedVoters.getOrDefault(group, cluster.founders(group));
        cluster.leader(group)
                .map(leader -> leader.replica(group).status())
                .filter(status -> status.appliedIndex() > 0
                        && status.learners().isEmpty()
                        && new TreeSet<>(status.voters()).equals(new TreeSet<>(wanted)))
                .ifPresent(status -> cluster.nodes().stream()
                        .filter(node -> node.isUp() && !wanted.contains(node.id()))
                        .forEach(node -> node.discardAndStartAfresh(group)));
        move(group);
    }

    /** Counts the server among those that lack data, if the promise allows one more. Either of two twins always may. */
    private boolean mayForget(Node node) {
        forgetful.removeIf(server -> hasRejoined(cluster.node(server)) && (twin == null || twin.id() != server));
        if (!forgetful.remove(node.id()) || (node.isUp() && lacksNothing(node))) {
            lostDisks.put(node.id(), node.disk().copy());
        }
        return forgetful.size() < replicas / 2 && forgetful.add(node.id());
    }

    private void loseDisk(Node node) {
        if (!mayForget(node)) {
            return;
        }
        List<String> files = node.disk().namesLike("wal-\\d+|.*checkpoint");
        if (random.nextInt(3) == 0 && !files.isEmpty()) {
            String name = files.get(random.nextInt(files.size()));
            int size = node.disk().get(name).length;
            if (size > 0 && random.nextInt(3) == 0) {
                node.crash();
                node.disk().cutShort(name, random.nextInt(size));
            } else if (size > 0) {
                node.disk().flipBit(name, random.nextInt(size));
            }
            node.restart();
        } else {
            MemoryDisk backup = backups.get(node.id());
            node.restartWith(
                    backup == null || random.nextBoolean()
                            ? new MemoryDisk()
                            : random.nextInt(4) == 0 ? backup.copyOfFiles() : backup.copy());
        }
    }

    private boolean hasRejoined(Node node) {
        return IntStream.range(0, cluster.groups()).allMatch(group -> counts(node, group));
    }

    private void heal() {
        cluster.network().heal();
        cluster.network().setTrouble(0);
        for (Node node : cluster.nodes()) {
            node.disk().cutPowerAfter(-1, () -> {});
            if (!node.isUp()) {
                node.start();
            }
        }
    }

    private void returnDisksThatAreNeeded() {
        for (int server : forgetful) {
            Node node = cluster.node(server);
            if (node.isUp() && IntStream.range(0, cluster.groups()).anyMatch(group -> needsVoteOf(node, group))) {
                node.restartUnawareWith(
                        Objects.requireNonNull(lostDisks.get(server)).copy());
            }
        }
    }

    /** Tells whether some log has the incomplete replica among its voters, and too few of those have run on. */
    private boolean needsVoteOf(Node node, int group) {
        return node.replica(group).status().loss() != null
                && cluster.nodes().stream()
                        .filter(Node::isUp)
                        .map(any -> any.replica(group).status().electors())
                        .anyMatch(voters -> voters.contains(node.id())
                                && voters.stream()
                                                .filter(voter -> counts(cluster.node(voter), group))
                                                .count()
                                        <= voters.size() / 2);
    }

    private boolean lacksNothing(Node node) {
        return IntStream.range(0, cluster.groups())
                .allMatch(group -> node.replica(group).status().loss() == null
                        && node.ledger(group).count() > 0);
    }

    private static boolean counts(Node node, int group) {
        return node.isUp() && node.replica(group).status().role() != ReplicaStatus.Role.REJOINING;
    }

    private void demandProgress(int group) {
        cluster.commit(group, 3, 20);
        List<Integer> voters = wantedVoters.getOrDefault(group, cluster.founders(group));
        cluster.moveTo(group, voters);
        cluster.commit(group, 3, 20);
        for (int voter : voters) {
            cluster.await("server " + voter + " to catch up", () -> cluster.hasCaughtUp(cluster.node(voter), group));
        }
        cluster.nodes().forEach(node -> assertThat(node.diskFailures()).isEmpty());
    }
}
