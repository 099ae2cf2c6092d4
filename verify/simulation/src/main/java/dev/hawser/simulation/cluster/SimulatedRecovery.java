package dev.hawser.simulation.cluster;

import dev.hawser.replication.offline.Archive;
import dev.hawser.replication.world.Disk;
import dev.hawser.server.directory.Lineage;
import dev.hawser.server.directory.copy.FolderLabel;
import dev.hawser.server.recovery.Rebuild;
import dev.hawser.server.recovery.RecoveredCluster;
import dev.hawser.server.recovery.SealedFolder;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import dev.hawser.simulation.world.SimulatedProcess;
import dev.hawser.simulation.world.Violation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The steps of {@code hawser recover}, on the simulated disks. The power often fails during a step, which is then repeated. */
public final class SimulatedRecovery {
    private static final int MOST_CHANGES_BEFORE_A_CUT = 40;

    private final SimulatedCluster cluster;
    private final Dice dice;
    private final Disk files;
    private final List<Archive> sealed = new ArrayList<>();

    /** What each sealed folder held before it was sealed, by server. */
    private final Map<Integer, Map<String, ByteBuffer>> contents = new HashMap<>();

    private int fileCount;

    private interface Step {
        void run(Disk disk) throws IOException;
    }

    public SimulatedRecovery(SimulatedCluster cluster, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
        files = new SimulatedDisk(dice.fork()).mount(newProcess());
    }

    /** Takes a server out of the cluster and seals its folder, unless that has no label yet. Tells whether it did. */
    public boolean seal(SimulatedServer server) {
        try {
            server.disk().setAilment(SimulatedDisk.Ailment.NONE);
            server.disk().setTrap(0, null);
            cluster.retire(server);
            Disk disk = server.disk().mount(newProcess());
            if (disk.list().stream().noneMatch(name -> name.startsWith("server-"))) {
                return false;
            }
            contents.put(server.id(), contentsOf(disk, disk.list()));
            persist(server.disk(), 2, mounted -> {
                Archive archive = newFile();
                SealedFolder.seal(mounted, server.id(), server.historySettings(), archive);
                sealed.add(archive);
            });
            Violation.require(!mayStartOn(disk), () -> server + " may start on a sealed folder");
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns null if the folders have no directory. */
    public @Nullable Rebuild build() {
        try {
            List<SealedFolder> folders = new ArrayList<>();
            for (Archive archive : sealed) {
                folders.add(SealedFolder.open(archive));
            }
            return folders.stream().allMatch(folder -> folder.directory() == null)
                    ? null
                    : new Rebuild(folders, newFile(), cluster.timeline().nowMicros());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Founds the new cluster on these stopped servers, and starts them. Any others run on, but are no longer the cluster's. */
    public void install(Rebuild rebuild, List<SimulatedServer> servers) {
        try {
            long id = rebuild.directory().cluster() + 1;
            Archive file = rebuild.write(
                            id,
                            servers.stream().map(SimulatedServer::member).toList(),
                            cluster.shape().replicas())
                    .archive();
            for (SimulatedServer server : servers) {
                install(RecoveredCluster.open(file), server);
            }
            cluster.goOnAs(id, servers, Lineage.LEAP_MICROS);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void install(RecoveredCluster recovered, SimulatedServer server) throws IOException {
        Map<String, ByteBuffer> attic = new TreeMap<>();
        persist(
                server.disk(),
                MOST_CHANGES_BEFORE_A_CUT,
                disk -> recovered.install(disk, server.id(), server.historySettings(), (owner, names) -> {
                    for (String name : names) {
                        if (name.equals(owner.sealedName())) {
                            disk.syncFolder();
                        }
                        attic.putAll(contentsOf(disk, List.of(name)));
                        disk.delete(name);
                    }
                }));
        Map<String, ByteBuffer> old = contents.getOrDefault(server.id(), Map.of());
        Disk folder = server.disk().mount(newProcess());
        for (String name : folder.list()) {
            // History stays in the folder, where a segment may have been finished.
            if (name.startsWith("history-")) {
                Stream.of(name, name + ".open")
                        .filter(old::containsKey)
                        .forEach(was -> attic.putIfAbsent(was, old.get(was)));
            }
        }
        Violation.require(attic.equals(old), () -> "the old files of " + server + " have changed");
    }

    private void persist(SimulatedDisk disk, int mostChanges, Step step) throws IOException {
        for (boolean ended = false; !ended; ) {
            SimulatedProcess process = newProcess();
            if (dice.chance(0.5)) {
                disk.setTrap(dice.between(0, mostChanges), () -> {
                    process.kill();
                    disk.losePower();
                });
            }
            try {
                step.run(disk.mount(process));
                ended = true;
            } catch (SimulatedDisk.ProcessEnded cut) {
                cluster.timeline().note(() -> "fault: the power fails during a step of the recovery");
            }
            disk.setTrap(0, null);
        }
        disk.losePower();
    }

    private static boolean mayStartOn(Disk disk) {
        try {
            FolderLabel.read(disk);
            return true;
        } catch (IOException refused) {
            return false;
        }
    }

    private static Map<String, ByteBuffer> contentsOf(Disk disk, List<String> names) throws IOException {
        Map<String, ByteBuffer> contents = new TreeMap<>();
        for (String name : names) {
            try (Disk.File file = disk.open(name)) {
                ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
                file.read(0, bytes);
                contents.put(name.replace("sealed-", ""), bytes.rewind());
            }
        }
        return contents;
    }

    private Archive newFile() throws IOException {
        String name = "file-" + ++fileCount;
        return new Archive(name, files.open(name));
    }

    private SimulatedProcess newProcess() {
        return new SimulatedProcess(cluster.timeline(), dice.fork(), "operator", 1);
    }
}
