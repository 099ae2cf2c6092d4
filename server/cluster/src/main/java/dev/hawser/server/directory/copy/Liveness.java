package dev.hawser.server.directory.copy;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.peers.ToServer;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What this server has heard of the others' health, and of its own. It is only ever advice. Any thread may ask. */
public final class Liveness {
    /** A server that has been silent for this long is taken to be down. */
    public static final long SILENCE_MICROS = Micros.ofMillis(1_500);

    /** How long a server must have been up before work moves to it, so that one that keeps failing attracts none. */
    public static final long STEADY_MICROS = Micros.ofSeconds(5);

    /** How long a replica must have kept up before it is handed a lead that is in good hands. */
    private static final long PROVEN_MICROS = Micros.ofSeconds(2);

    private final LongSupplier monotonicMicros;
    private final long startMicros;
    private final Map<Integer, Heard> byServer = new ConcurrentHashMap<>();

    public Liveness(LongSupplier monotonicMicros) {
        this.monotonicMicros = monotonicMicros;
        startMicros = monotonicMicros.getAsLong();
    }

    private record Heard(
            ToServer.Alive heartbeat, long atMicros, long upSinceMicros, Map<Integer, Long> fitSinceMicrosByGroup) {}

    public boolean isUp(int server) {
        return ifUp(server) != null;
    }

    public boolean takesReplicas(int server) {
        Heard heard = ifUp(server);
        return heard != null && heard.heartbeat().takesReplicas();
    }

    /** Tells whether the server can hold replicas, and has been up for a while. */
    public boolean isSteady(int server) {
        Heard heard = ifUp(server);
        return heard != null
                && heard.heartbeat().takesReplicas()
                && monotonicMicros.getAsLong() - heard.upSinceMicros() >= STEADY_MICROS;
    }

    public boolean isFitToLead(int server, int group) {
        Heard heard = ifUp(server);
        return heard != null && heard.heartbeat().fitToLead().contains(group);
    }

    /** Tells whether the server is steady, and has been fit to lead the group for a while. */
    public boolean isProvenFor(int server, int group) {
        Heard heard = ifUp(server);
        Long fitSinceMicros =
                heard == null ? null : heard.fitSinceMicrosByGroup().get(group);
        return fitSinceMicros != null
                && monotonicMicros.getAsLong() - fitSinceMicros >= PROVEN_MICROS
                && isSteady(server);
    }

    /** Returns the load of each gateway, of those that are up and ready for more. */
    public Map<Integer, Integer> loadsByGateway() {
        Map<Integer, Integer> counts = new TreeMap<>();
        for (int server : byServer.keySet()) {
            Heard heard = ifUp(server);
            if (heard != null && heard.heartbeat().takesProcesses()) {
                counts.put(server, heard.heartbeat().load());
            }
        }
        return counts;
    }

    /** Tells whether any server that is up has no room in its heap for more data. */
    public boolean isAnyFull() {
        return byServer.keySet().stream()
                .map(this::ifUp)
                .anyMatch(heard -> heard != null && heard.heartbeat().full());
    }

    /** Returns the number of the server's present run, or 0 if it is down. */
    public long runOf(int server) {
        Heard heard = ifUp(server);
        return heard == null ? 0 : heard.heartbeat().run();
    }

    void heard(int server, ToServer.Alive heartbeat) {
        long now = monotonicMicros.getAsLong();
        Heard before = ifUp(server);
        long upSince = now;
        if (before != null && before.heartbeat().run() == heartbeat.run()) {
            upSince = before.upSinceMicros();
        } else if (!byServer.containsKey(server) && now - startMicros < STEADY_MICROS) {
            // Nothing speaks against it, and the leaders of a cluster that has just started should spread at once.
            upSince = now - STEADY_MICROS;
        }
        Map<Integer, Long> fitBefore = before == null ? Map.of() : before.fitSinceMicrosByGroup();
        long newlyFitSince = now - startMicros < STEADY_MICROS ? upSince : now;
        Map<Integer, Long> fitSince = new HashMap<>();
        heartbeat.fitToLead().forEach(group -> fitSince.put(group, fitBefore.getOrDefault(group, newlyFitSince)));
        byServer.put(server, new Heard(heartbeat, now, upSince, fitSince));
    }

    private @Nullable Heard ifUp(int server) {
        Heard heard = byServer.get(server);
        return heard != null && monotonicMicros.getAsLong() - heard.atMicros() < SILENCE_MICROS ? heard : null;
    }
}
