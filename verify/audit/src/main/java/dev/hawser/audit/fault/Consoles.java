package dev.hawser.audit.fault;

import dev.hawser.audit.client.Console;
import dev.hawser.audit.client.Endpoint;
import dev.hawser.audit.client.NodeConsole;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Condition;
import dev.hawser.audit.record.Event.Topic;
import dev.hawser.rig.ClientProcess;
import dev.hawser.rig.Network;
import dev.hawser.rig.Network.Node;
import dev.hawser.rig.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The client processes, and their faults. */
public final class Consoles implements AutoCloseable {
    private record Running(String name, Node node, ClientProcess process) {}

    private final Function<Node, Endpoint> endpoints;
    private final Path folder;
    private final Evidence evidence;
    private final Random dice;
    private final boolean rush;
    private final @Nullable Path typeScript;
    private final List<Running> running = new CopyOnWriteArrayList<>();
    private int started;

    /** {@code endpoints} gives each process its way to the cluster. With a {@code typeScript} library, every second process uses that. */
    public Consoles(
            Function<Node, Endpoint> endpoints,
            Path folder,
            Evidence evidence,
            Random dice,
            boolean rush,
            @Nullable Path typeScript) {
        this.endpoints = endpoints;
        this.folder = folder;
        this.evidence = evidence;
        this.dice = dice;
        this.rush = rush;
        this.typeScript = typeScript;
    }

    /** Starts processes, and waits until they are at work. */
    public void start(int count, Duration patience) {
        IntStream.range(0, count).forEach(n -> running.add(startOne(n)));
        long startNanos = System.nanoTime();
        while (!running.stream().allMatch(console -> console.process.hasPrinted())) {
            if (System.nanoTime() - startNanos > patience.toNanos()) {
                throw new IllegalStateException("The clients did not get to work. Their logs are in " + folder + ".");
            }
            Waits.sleepMillis(100);
        }
    }

    public void killOne() {
        int index = dice.nextInt(running.size());
        Running victim = running.get(index);
        evidence.say("killing " + victim.name);
        noteSurvival(victim, victim.process.isAlive());
        victim.process.kill();
        running.set(index, startOne(index));
    }

    /** Some freezes outlast the session of a silent client. */
    public void freezeOne() {
        Running victim = pick();
        evidence.say("freezing " + victim.name);
        victim.process.freeze();
        Waits.sleepMillis(1000 + dice.nextInt(13_000));
        victim.process.thaw();
    }

    public void cutOne(Network network, List<Node> servers, boolean bothWays) {
        Running victim = pick();
        List<Node> client = List.of(victim.node);
        Runnable heal = bothWays ? network.cut(servers, client) : network.cutOneWay(servers, client);
        evidence.during(
                bothWays ? Condition.CLIENT_CUT_OFF : Condition.CLIENT_DEAF,
                victim.name,
                () -> Waits.sleepMillis(5000 + dice.nextInt(8000)));
        heal.run();
    }

    /** Gives each of a process's connections 64 kbit/s, which is less than its shares' changes need. */
    public void slowOne(Network network) {
        Running victim = pick();
        Runnable heal = network.throttle(victim.node, 8000);
        evidence.during(Condition.CLIENT_SLOW, victim.name, () -> Waits.sleepMillis(15_000));
        heal.run();
    }

    /**
     * Holds up one link after another of all the processes, mostly for less than it takes them to give a link up. Frames
     * from two gateways then overtake each other. This excuses no failure.
     */
    public void stutter(Network network, List<Node> servers) {
        evidence.say("links stutter");
        List<Node> clients = running.stream().map(Running::node).toList();
        for (int n = 0; n < 25; n++) {
            List<Node> server = List.of(servers.get(dice.nextInt(servers.size())));
            Runnable heal = network.cutOneWay(server, clients);
            Waits.sleepMillis(dice.nextInt(10) == 0 ? 400 + dice.nextInt(800) : 20 + dice.nextInt(200));
            heal.run();
            Waits.sleepMillis(dice.nextInt(300));
        }
    }

    /** Waits until each process has seen a commit that it began from now on, or the patience ends. Then stops them. */
    public void recoverAndStop(Duration patience) {
        long fromNanos = System.nanoTime();
        List<Thread> stopping = new ArrayList<>();
        for (Running console : running) {
            stopping.add(Waits.inBackground("stop", () -> {
                noteSurvival(console, console.process.isAlive());
                console.process.endInput();
                console.process.awaitExit(patience);
                evidence.add(new Event.Span(Condition.RECOVERY, console.name, fromNanos, System.nanoTime()));
            }));
        }
        Waits.join(stopping);
        close();
    }

    private void noteSurvival(Running console, boolean alive) {
        evidence.add(new Event.Probed(Topic.SURVIVAL, console.name, "alive", alive ? "alive" : "ended: see its log"));
    }

    private Running pick() {
        return running.get(dice.nextInt(running.size()));
    }

    private Running startOne(int place) {
        Node node = Node.client(started++);
        if (typeScript != null && place % 2 == 1) {
            String name = Event.TYPESCRIPT_PROCESS + node.number();
            return new Running(
                    name,
                    node,
                    NodeConsole.start(typeScript, name, endpoints.apply(node), folder, dice.nextLong(), rush));
        }
        String name = "c" + node.number();
        return new Running(name, node, Console.start(name, endpoints.apply(node), folder, dice.nextLong(), rush));
    }

    @Override
    public void close() {
        running.forEach(console -> console.process.kill());
    }
}
