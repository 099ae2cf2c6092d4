package dev.hawser.audit.client;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.Snapshot;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Topic;
import dev.hawser.audit.record.Recorder;
import dev.hawser.cli.HawserCommand;
import dev.hawser.launch.ChildJvm;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.Folders;
import dev.hawser.launch.LocalCluster;
import dev.hawser.rig.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Runs {@code hawser backup} again and again while faults strike. Afterwards it restores each file into a new cluster, and
 * records what that holds as a snapshot of the time that the command named.
 */
public final class Archivist {
    private static final String[] SMALL_JVM = {"-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"};
    private static final Pattern TIME = Pattern.compile("cluster time (\\d+)");
    private static final int LONGEST_REST_MILLIS = 20_000;

    private record Backup(Path file, long askedNanos, long time) {}

    private record Answer(boolean succeeded, String text) {}

    private final Endpoint endpoint;
    private final Path folder;
    private final Recorder recorder;
    private final Cue cue;
    private final Duration patience;
    private final List<Backup> backups = new ArrayList<>();

    public Archivist(Endpoint endpoint, Path folder, Recorder recorder, Cue cue, Duration patience) throws IOException {
        this.endpoint = endpoint;
        this.folder = Files.createDirectories(folder);
        this.recorder = recorder;
        this.cue = cue;
        this.patience = patience;
    }

    /** Takes backups for as long as the action runs. */
    public void backUpDuring(Runnable action, Random dice) {
        var isOver = new AtomicBoolean();
        Thread thread = Waits.inBackground("backups", () -> {
            for (int n = 0; !isOver.get(); n++) {
                backUp(folder.resolve(n + ".backup"));
                cue.rest(LONGEST_REST_MILLIS, dice);
            }
        });
        try {
            action.run();
        } finally {
            isOver.set(true);
            Waits.join(List.of(thread));
        }
    }

    public void restoreAll() {
        note("backups that succeeded", "some", backups.isEmpty() ? "none" : "some");
        backups.forEach(this::restore);
    }

    private void backUp(Path file) {
        long askedNanos = System.nanoTime();
        Answer answer = run("backup", file, endpoint, "--patience=" + patience.toSeconds());
        Matcher time = TIME.matcher(answer.text);
        if (answer.succeeded && time.find()) {
            backups.add(new Backup(file, askedNanos, Long.parseLong(time.group(1))));
        } else {
            note("a backup that failed: " + answer.text, "no file", Files.exists(file) ? "a file" : "no file");
        }
    }

    private void restore(Backup backup) {
        Path home = folder.resolve("restored");
        try (LocalCluster cluster =
                LocalCluster.create(home, ClusterPlan.servers(1).forRestore().jvmOptions(SMALL_JVM))) {
            cluster.server(1).start();
            Endpoint restored = new Endpoint(cluster.addresses(), endpoint.prefix(), null, null);
            Answer answer = run("restore", backup.file, restored, "--timeout=" + patience.toSeconds());
            note("restoring " + backup.file, "done", answer.succeeded ? "done" : answer.text);
            if (answer.succeeded) {
                inspect(restored, backup);
            }
        }
        Folders.delete(home);
    }

    private void inspect(Endpoint restored, Backup backup) {
        try (Hawser hawser = Waits.patiently(patience, () -> restored.builder().connect())) {
            List<Block> blocks = new ArrayList<>(Block.all(hawser.open(restored.shareNames())));
            List<Share> ships = hawser.list("").stream()
                    .filter(restored.shipNames()::contains)
                    .map(hawser::open)
                    .toList();
            Snapshot snapshot = hawser.snapshot();
            ships.forEach(ship -> Pilot.asShip(ship, snapshot).ifPresent(blocks::add));
            new Onlooker(hawser, "master/" + backup.file.getFileName(), recorder)
                    .lookAtRestored(blocks, backup.askedNanos, backup.time);
        }
    }

    private static Answer run(String command, Path file, Endpoint cluster, String option) {
        Path log = Path.of(file + "." + command + ".log");
        Process process = ChildJvm.of(HawserCommand.class, command, file.toString(), option)
                .arguments(cluster.toCommandOptions())
                .jvmOptions(SMALL_JVM)
                .logTo(log)
                .start();
        try {
            return new Answer(process.onExit().join().exitValue() == 0, Files.readString(log));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void note(String request, String expected, String got) {
        recorder.add(new Event.Probed(Topic.BACKUP_COMMANDS, request, expected, got));
    }
}
