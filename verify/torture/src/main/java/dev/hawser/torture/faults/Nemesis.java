package dev.hawser.torture.faults;

import dev.hawser.Hawser;
import dev.hawser.launch.ServerProcess;
import dev.hawser.rig.Diary;
import dev.hawser.rig.Fleet;
import dev.hawser.rig.Network;
import dev.hawser.rig.Operator;
import dev.hawser.rig.Waits;
import dev.hawser.torture.referee.Client;
import dev.hawser.torture.referee.Clients;
import dev.hawser.torture.referee.Load;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Draws rounds of overlapping faults. The seed fixes which are made and for how long, but not what they interrupt. */
public final class Nemesis {
    private static final int MAX_FAULTS_PER_ROUND = 4;
    private static final int MAX_START_MILLIS = 3_000;
    private static final int MAX_BLIP_MILLIS = 1_000;
    private static final int MAX_FAULT_MILLIS = 7_000;
    private static final Duration STATUS_PAUSE = Duration.ofMillis(300);

    private final RandomGenerator random;
    private final Clients clients;
    private final Diary diary;
    private final Fleet fleet;
    private final int replicas;
    private final Duration patience;
    private final ServerFaults servers;
    private final NetworkFaults links;
    private final List<Supplier<Fault>> withoutRestarts;
    private final List<Supplier<Fault>> repertoire;
    private final List<Supplier<Fault>> deck = new ArrayList<>();
    private final PriorityQueue<Step> steps = new PriorityQueue<>(Comparator.comparingInt(Step::atMillis));

    private int zoneOutages;

    private record Step(int atMillis, Runnable action) {}

    public Nemesis(Fleet fleet, int replicas, Network network, Clients clients, Load load, Diary diary) {
        this.random = new SplittableRandom(load.seed());
        this.patience = load.patience();
        this.clients = clients;
        this.diary = diary;
        this.fleet = fleet;
        this.replicas = replicas;
        servers = new ServerFaults(fleet, replicas, random, diary);
        links = new NetworkFaults(network, fleet, clients.seats(), random);
        repertoire = List.of(
                servers::kill,
                servers::kill,
                servers::stop,
                servers::killAll,
                servers::freeze,
                servers::freeze,
                servers::wipe,
                servers::rollBack,
                links::isolateServer,
                links::splitServers,
                links::separatePair,
                links::muteOrDeafenServer,
                links::isolateClient,
                links::isolateGateway,
                links::resetConnections,
                this::killClient,
                this::freezeClient);
        withoutRestarts = List.of(
                servers::freeze,
                links::isolateServer,
                links::splitServers,
                links::separatePair,
                links::muteOrDeafenServer,
                links::resetConnections);
    }

    public int replicas() {
        return replicas;
    }

    /** Makes a few faults, and returns when all have ended. Every replica must have caught up before it is called. */
    public void round() {
        servers.reportDeaths();
        servers.whole();
        play(this::draw);
        fleet.mendLostDisks(new Operator(this::admin, STATUS_PAUSE), patience);
    }

    /** Makes a few faults that end no server's process, and returns when all have ended. */
    public void roundWithoutRestarts() {
        play(() -> withoutRestarts.get(random.nextInt(withoutRestarts.size())));
    }

    /** Takes a whole zone out for as long as the demand takes. It is killed, frozen or cut off, in turn. */
    public void withoutAZone(Runnable demand) {
        List<ServerProcess> zone = fleet.zoneOf(fleet.any(random));
        Fault fault = switch (zoneOutages++ % 3) {
            case 0 -> servers.killAtOnce(zone);
            case 1 -> servers.freezeAll(zone);
            default -> links.isolateAll(zone);
        };
        diary.note("  begin: lose %s: %s".formatted(zone.get(0).zone(), fault.what()));
        // Until the others have noticed, their status would still show the zone at work.
        Waits.sleep(Duration.ofMillis(MAX_START_MILLIS));
        demand.run();
        fault.end().run();
        diary.note("  end:   " + fault.what());
    }

    private void play(Supplier<Supplier<Fault>> kinds) {
        for (int faults = 1 + random.nextInt(MAX_FAULTS_PER_ROUND); faults > 0; faults--) {
            plan(kinds.get());
        }
        long startNanos = System.nanoTime();
        for (Step step = steps.poll(); step != null; step = steps.poll()) {
            Waits.sleep(Duration.ofMillis(step.atMillis()).minus(Waits.since(startNanos)));
            servers.reportDeaths();
            step.action().run();
        }
    }

    /** Reports the servers that have ended by themselves. */
    public void reportDeaths() {
        servers.reportDeaths();
    }

    /** Only an operator's connection is served while every group is down. */
    private String admin(String command, String arguments) {
        try (Hawser tool = Hawser.builder(fleet.addresses()).asOperator().connect()) {
            return tool.admin(command, arguments);
        }
    }

    private void plan(Supplier<Fault> kind) {
        int startMillis = random.nextInt(MAX_START_MILLIS);
        int endMillis = startMillis + random.nextInt(random.nextInt(4) == 0 ? MAX_BLIP_MILLIS : MAX_FAULT_MILLIS);
        steps.add(new Step(startMillis, () -> {
            Fault fault = kind.get();
            diary.note("  begin: " + fault.what());
            steps.add(new Step(endMillis, () -> {
                fault.end().run();
                diary.note("  end:   " + fault.what());
            }));
        }));
    }

    /** Draws as from a deck of cards, so that even a short run meets every kind. */
    private Supplier<Fault> draw() {
        if (deck.isEmpty()) {
            deck.addAll(repertoire);
        }
        return deck.remove(random.nextInt(deck.size()));
    }

    private Fault killClient() {
        int seat = random.nextInt(clients.seats());
        Client client = clients.at(seat);
        client.kill();
        return new Fault("kill " + client, () -> clients.refill(seat));
    }

    private Fault freezeClient() {
        Client client = clients.at(random.nextInt(clients.seats()));
        client.freeze();
        return new Fault("freeze " + client, client::thaw);
    }
}
