package dev.hawser.server.host.mesh;

import dev.hawser.kernel.runtime.Micros;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where the other servers are, and which of them cannot be reached. Any thread may call it. */
final class AddressBook {
    private static final Logger LOG = LoggerFactory.getLogger(AddressBook.class);

    /** Servers start and restart at different moments, which is not worth a warning. */
    private static final long QUIET_MICROS = Micros.ofSeconds(5);

    /** Each lost probe renews it, and one that arrives ends it. */
    private static final long BAD_PATH_MICROS = Micros.ofSeconds(60);

    private record Trouble(long sinceMicros, @Nullable String logged) {}

    private final Map<Integer, String> routes;
    private final Map<Integer, String> addresses;
    private final Map<Integer, String> listed = new ConcurrentHashMap<>();
    private final Map<Integer, Long> badPathUntilMicros = new ConcurrentHashMap<>();
    private final Set<Integer> probed = ConcurrentHashMap.newKeySet();
    private final Set<Integer> loggedBadPaths = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Trouble> troubles = new HashMap<>();

    AddressBook(Map<Integer, String> seeds, Map<Integer, String> routes) {
        this.routes = routes;
        this.addresses = new ConcurrentHashMap<>(seeds);
    }

    @Nullable
    String addressOf(int server) {
        return routes.getOrDefault(server, addresses.get(server));
    }

    /** Notes what a server says of itself, which is fresher than any list. */
    void heardFrom(int server, String address) {
        addresses.put(server, address);
    }

    /** Notes what the directory says. Saying it again does not undo what the server has said since. */
    void listed(int server, String address) {
        if (!address.equals(listed.put(server, address))) {
            addresses.put(server, address);
        }
    }

    /** Returns the servers that the directory lists, but for those that the last try did not reach. */
    synchronized List<Integer> reachable() {
        return listed.keySet().stream()
                .filter(server -> !troubles.containsKey(server))
                .toList();
    }

    /** A receiver that has stalled twice looks the same, so the operator hears of it only once probes have been lost too. */
    void passesOnlyGreetings(int server, long nowMicros, boolean hasLostProbes) {
        if (hasLostProbes && loggedBadPaths.add(server)) {
            LOG.warn("The path to server {} carries greetings, and little else. Check its MTU", server);
        }
        badPathUntilMicros.put(server, nowMicros + BAD_PATH_MICROS);
    }

    void passesLargePackets(int server) {
        badPathUntilMicros.remove(server);
        if (loggedBadPaths.remove(server)) {
            LOG.info("The path to server {} carries large packets again", server);
        }
    }

    /** Tells whether the caller is to probe the path, as nobody else does. */
    boolean tryBeginProbing(int server) {
        return probed.add(server);
    }

    void endProbing(int server) {
        probed.remove(server);
    }

    boolean hasBadPathTo(int server, long nowMicros) {
        return nowMicros < badPathUntilMicros.getOrDefault(server, Long.MIN_VALUE);
    }

    synchronized void reached(int server) {
        Trouble trouble = troubles.remove(server);
        if (trouble != null && trouble.logged() != null) {
            LOG.info("Server {} can be reached again", server);
        }
    }

    /** Logs a refusal at once, as it needs an operator, and any other failure once it has lasted. */
    synchronized void failedToReach(int server, String reason, boolean refused, long nowMicros) {
        Trouble trouble = troubles.computeIfAbsent(server, unused -> new Trouble(nowMicros, null));
        boolean worthLogging = refused
                ? !reason.equals(trouble.logged())
                : trouble.logged() == null && nowMicros - trouble.sinceMicros() > QUIET_MICROS;
        if (worthLogging) {
            LOG.warn("Cannot reach server {} at {}: {}", server, addressOf(server), reason);
            troubles.put(server, new Trouble(trouble.sinceMicros(), reason));
        }
    }
}
