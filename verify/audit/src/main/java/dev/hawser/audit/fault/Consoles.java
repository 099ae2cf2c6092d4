package dev.hawser.audit.fault;

import dev.hawser.audit.client.Console;
import dev.hawser.audit.client.Endpoint;
import dev.hawser.audit.client.Waits;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Condition;
import dev.hawser.audit.record.Event.Topic;
import dev.hawser.launch.Signals;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The client processes, and their faults. */
public final class Consoles implements AutoCloseable {
    private record Running(String name, Process process) {}

    private final Function<String, Endpoint> endpoints;
    private final Path folder;
    private final Diary diary;
    private final Random dice;
    private final boolean rush;
    private final List<Running> running = new CopyOnWriteArrayList<>();
    private int started;

    /** {@code endpoints} gives each process, by name, its way to the cluster. */
    public Consoles(Function<String, Endpoint> endpoints, Path folder, Diary diary, Random dice, boolean rush) {
        this.endpoints = endpoints;
        this.folder = folder;
        this.diary = diary;
        this.dice = dice;
        this.rush = rush;
    }

    /** Starts processes, and waits until they are at work. */
    public void start(int count, Duration patience) {
        IntStream.range(0, count).forEach(n -> running.add(startOne()));
        long startNanos = System.nanoTime();
        while (!running.stream().allMatch(Consoles::isAtWork)) {
            if (System.nanoTime() - startNanos > patience.toNanos()) {
                throw new IllegalStateException("The clients did not get to work. Their logs are in " + folder + ".");
            }
            Waits.sleep(100);
        }
    }

    public void killOne() {
        int index = dice.nextInt(running.size());
        Running victim = running.get(index);
        diary.say("killing " + victim.name);
        noteSurvival(victim, victim.process.isAlive());
        victim.process.destroyForcibly().onExit().join();
        running.set(index, startOne());
    }

    /** Some freezes outlast the session of a silent client. */
    public void freezeOne() {
        Running victim = pick();
        diary.say("freezing " + victim.name);
        Signals.freeze(victim.process.pid());
        Waits.sleep(1000 + dice.nextInt(13_000));
        Signals.thaw(victim.process.pid());
    }

    public void cutOne(Network network, List<String> servers, boolean bothWays) {
        String victim = pick().name;
        network.cutOneWay(servers, List.of(victim));
        if (bothWays) {
            network.cutOneWay(List.of(victim), servers);
        }
        diary.during(
                bothWays ? Condition.CLIENT_CUT_OFF : Condition.CLIENT_DEAF,
                victim,
                () -> Waits.sleep(5000 + dice.nextInt(8000)));
        network.heal(servers, List.of(victim));
    }

    /**
     * Holds up one link after another of all the processes, mostly for less than it takes them to give a link up. Frames
     * from two gateways then overtake each other. This excuses no failure.
     */
    public void stutter(Network network, List<String> servers) {
        diary.say("links stutter");
        List<String> clients = running.stream().map(Running::name).toList();
        for (int n = 0; n < 25; n++) {
            List<String> server = List.of(servers.get(dice.nextInt(servers.size())));
            network.cutOneWay(server, clients);
            Waits.sleep(dice.nextInt(10) == 0 ? 400 + dice.nextInt(800) : 20 + dice.nextInt(200));
            network.heal(server, clients);
            Waits.sleep(dice.nextInt(300));
        }
    }

    /** Waits until each process has seen a commit that it began from now on, or the patience ends. Then stops them. */
    public void recoverAndStop(Duration patience) {
        long fromNanos = System.nanoTime();
        List<Thread> stopping = new ArrayList<>();
        for (Running console : running) {
            stopping.add(Waits.inBackground("stop", () -> {
                noteSurvival(console, console.process.isAlive());
                try {
                    console.process.getOutputStream().close();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                console.process
                        .onExit()
                        .completeOnTimeout(console.process, patience.toMillis(), TimeUnit.MILLISECONDS)
                        .join();
                diary.add(new Event.Span(Condition.RECOVERY, console.name, fromNanos, System.nanoTime()));
            }));
        }
        Waits.join(stopping);
        close();
    }

    private void noteSurvival(Running console, boolean alive) {
        diary.add(new Event.Probed(Topic.SURVIVAL, console.name, "alive", alive ? "alive" : "ended: see its log"));
    }

    private Running pick() {
        return running.get(dice.nextInt(running.size()));
    }

    private Running startOne() {
        String name = "c" + started++;
        return new Running(name, Console.start(name, endpoints.apply(name), folder, dice.nextLong(), rush));
    }

    private static boolean isAtWork(Running console) {
        try {
            return console.process.getInputStream().available() > 0;
        } catch (IOException e) {
            return false;
        }
    }

    @Override
    public void close() {
        running.forEach(console -> console.process.destroyForcibly().onExit().join());
    }
}
