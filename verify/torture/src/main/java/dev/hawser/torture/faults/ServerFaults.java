package dev.hawser.torture.faults;

import dev.hawser.launch.ServerProcess;
import dev.hawser.rig.Diary;
import dev.hawser.rig.Fleet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Draws which servers to kill, stop and freeze, and whose disks to take away. */
final class ServerFaults {
    private final Fleet fleet;
    private final int replicas;
    private final RandomGenerator random;
    private final Diary diary;
    private final Set<Integer> down = new TreeSet<>();
    private final Set<Integer> withLostDisk = new TreeSet<>();
    private final Set<Integer> withOldCopy = new TreeSet<>();

    ServerFaults(Fleet fleet, int replicas, RandomGenerator random, Diary diary) {
        this.fleet = fleet;
        this.replicas = replicas;
        this.random = random;
        this.diary = diary;
    }

    Fault kill() {
        return takeDown("kill", List.of(any()), ServerProcess::kill);
    }

    Fault stop() {
        return takeDown("stop", List.of(any()), ServerProcess::stop);
    }

    Fault killAll() {
        return killAtOnce(fleet.servers());
    }

    Fault killAtOnce(List<ServerProcess> servers) {
        Fleet.killAtOnce(servers);
        return takeDown("kill at once", servers, ServerProcess::kill);
    }

    Fault freeze() {
        ServerProcess server = any();
        if (server.isAlive()) {
            server.freeze();
        }
        return new Fault("freeze server " + server.id(), server::thaw);
    }

    Fault freezeAll(List<ServerProcess> servers) {
        servers.forEach(ServerProcess::freeze);
        return new Fault(
                "freeze servers " + servers.stream().map(ServerProcess::id).toList(),
                () -> servers.forEach(ServerProcess::thaw));
    }

    Fault wipe() {
        return takeDown("wipe the disk of", List.of(nextToLoseDisk()), fleet::wipe);
    }

    Fault rollBack() {
        ServerProcess server = nextToLoseDisk();
        return withOldCopy.contains(server.id())
                ? takeDown("roll back the disk of", List.of(server), fleet::rollBack)
                : takeDown("wipe the disk of", List.of(server), fleet::wipe);
    }

    /** Notes that every replica has caught up, and copies the disks that have no old copy, and one other. */
    void whole() {
        withLostDisk.clear();
        withOldCopy.remove(any().id());
        for (ServerProcess server : fleet.servers()) {
            if (server.isStore() && withOldCopy.add(server.id())) {
                fleet.keepOldDisk(server);
            }
        }
    }

    /** No fault excuses a server that ends by itself. */
    void reportDeaths() {
        for (ServerProcess server : fleet.servers()) {
            if (!server.isAlive() && down.add(server.id())) {
                diary.violation(server + " has died by itself. Its log ends:\n" + server.logTail());
            }
        }
    }

    private Fault takeDown(String verb, List<ServerProcess> servers, Consumer<ServerProcess> how) {
        List<Integer> ids = servers.stream().map(ServerProcess::id).toList();
        down.addAll(ids);
        servers.forEach(how);
        return new Fault(verb + (ids.size() == 1 ? " server " + ids.get(0) : " servers " + ids), () -> {
            servers.forEach(ServerProcess::start);
            down.removeAll(ids);
        });
    }

    /** Only a minority of disks may be lost before they have caught up, or nothing is promised. */
    private ServerProcess nextToLoseDisk() {
        ServerProcess server = any();
        if (withLostDisk.size() >= replicas / 2) {
            int lost = withLostDisk.iterator().next();
            server = fleet.servers().stream()
                    .filter(other -> other.id() == lost)
                    .findAny()
                    .orElseThrow();
        }
        withLostDisk.add(server.id());
        return server;
    }

    private ServerProcess any() {
        return fleet.any(random);
    }
}
