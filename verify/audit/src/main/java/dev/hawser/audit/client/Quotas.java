package dev.hawser.audit.client;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.UnavailableException;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Topic;
import dev.hawser.audit.record.Recorder;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import dev.hawser.launch.TrialSecurity;
import dev.hawser.rig.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Uses up the sessions and then the memory of a secured cluster. It starts a small one of its own for that. */
public final class Quotas {
    private static final int SESSIONS = 40;
    private static final int FILE_BYTES = 100_000;

    /** So many would fill the whole heap. */
    private static final int MOST_FILES = 2700;

    private final LocalCluster cluster;
    private final TrialSecurity security;
    private final Recorder recorder;
    private final Duration patience;

    private Quotas(LocalCluster cluster, Recorder recorder, Duration patience) {
        this.cluster = cluster;
        this.security = cluster.folder().security().orElseThrow();
        this.recorder = recorder;
        this.patience = patience;
    }

    public static void probe(Path folder, Recorder recorder, Duration patience) {
        ClusterPlan plan = ClusterPlan.servers(3)
                .groups(2)
                .secured()
                .setting("limits.connections", String.valueOf(SESSIONS))
                .setting("threads.store", "1")
                .setting("threads.gateway", "1")
                .jvmOptions("-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");
        try (LocalCluster cluster = LocalCluster.start(folder, plan)) {
            Quotas quotas = new Quotas(cluster, recorder, patience);
            quotas.takeAllSessions();
            quotas.fillHeaps();
        }
    }

    private void takeAllSessions() {
        String address = cluster.server(1).address();
        List<Hawser> taken = new ArrayList<>();
        try {
            while (taken.size() < SESSIONS
                    && connect(address, "greedy", "write:*").map(taken::add).isPresent()) {
                Waits.sleepMillis(10);
            }
            note(Topic.QUOTAS, "the sessions of one identity", SESSIONS * 3 / 4, taken.size());
            note(
                    Topic.QUOTAS,
                    "an admin gets in",
                    true,
                    connect(address, "admin", TrialSecurity.ADMIN)
                            .map(taken::add)
                            .isPresent());
        } finally {
            taken.forEach(Hawser::close);
        }
    }

    private void fillHeaps() {
        try (Hawser hawser =
                connect(cluster.addresses(), "admin", TrialSecurity.ADMIN).orElseThrow()) {
            SharedMap<String, byte[]> spare = hawser.create("spare").map("files", byte[].class);
            SharedMap<String, byte[]> files = hawser.create("files").map("files", byte[].class);
            int stored = 0;
            String answer = store(hawser, files, stored);
            while (stored < MOST_FILES && answer.equals("committed")) {
                stored++;
                answer = store(hawser, files, stored);
            }
            note(Topic.FULL_HEAP, "file " + stored, RefusalReason.CLUSTER_FULL, answer);
            note(Topic.FULL_HEAP, "a delete", "committed", commit(hawser, tx -> files.delete(tx, "0")));

            ServerProcess forgetful = cluster.server(2);
            forgetful.wipe();
            forgetful.start();
            note(Topic.FULL_HEAP, "catching up from an empty disk", true, Waits.until(patience, forgetful::isReady));
            Outcome<Integer> size = hawser.tryTransact(TransactionOptions.DEFAULT.withDeadline(patience), files::size);
            note(
                    Topic.FULL_HEAP,
                    "the files",
                    stored - 1,
                    size instanceof Outcome.Committed<Integer> read ? read.value() : size);

            int id = Waits.patiently(patience, () -> hawser.locate("files")).id();
            Waits.patiently(patience, () -> hawser.delete("files", id));
            note(
                    Topic.FULL_HEAP,
                    "room after the share is deleted",
                    true,
                    Waits.until(patience, () -> store(hawser, spare, 0).equals("committed")));
            note(
                    Topic.FULL_HEAP,
                    "all servers live",
                    true,
                    cluster.servers().stream().allMatch(ServerProcess::isAlive));
        }
    }

    private String store(Hawser hawser, SharedMap<String, byte[]> map, int number) {
        return commit(hawser, tx -> map.put(tx, String.valueOf(number), new byte[FILE_BYTES]));
    }

    private String commit(Hawser hawser, Consumer<Transaction> body) {
        Outcome<Void> outcome = hawser.runAsync(TransactionOptions.DEFAULT.withDeadline(patience), body)
                .join();
        if (outcome instanceof Outcome.Refused<Void> refused) {
            return refused.reason().name();
        }
        return outcome instanceof Outcome.Committed ? "committed" : outcome.toString();
    }

    private Optional<Hawser> connect(String addresses, String identity, String right) {
        String token = security.token(identity, Duration.ofHours(1), right);
        try {
            return Optional.of(Hawser.builder(addresses)
                    .onlyGivenAddresses()
                    .trust(security.authority())
                    .token(() -> token)
                    .connect());
        } catch (UnavailableException e) {
            return Optional.empty();
        }
    }

    private void note(Topic topic, String request, Object expected, Object got) {
        recorder.add(new Event.Probed(topic, request, expected.toString(), got.toString()));
    }
}
