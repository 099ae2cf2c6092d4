package dev.hawser.client.shortcut;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.wire.ToProcess;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys that leaders have lately called hot, and where the shortcut to each would go. */
final class HotKeyHints {
    private static final int MAX_KEYS = 64;

    private record Place(int share, Key key) {}

    private record Hint(String gateway, List<String> followers, long heardAtMicros) {}

    /** The oldest hint comes first. */
    private final Map<Place, Hint> hints = new LinkedHashMap<>();

    void remember(ToProcess.HotKey hint, long nowMicros) {
        var place = new Place(hint.share(), hint.key());
        if (hints.remove(place) == null && hints.size() == MAX_KEYS) {
            hints.remove(hints.keySet().iterator().next());
        }
        hints.put(place, new Hint(hint.gateway(), hint.followers(), nowMicros));
    }

    void follow(ToProcess.NewLeader news) {
        hints.replaceAll((place, hint) -> news.shares().contains(place.share)
                ? new Hint(news.gateway(), news.followers(), hint.heardAtMicros)
                : hint);
    }

    boolean isEmpty() {
        return hints.isEmpty();
    }

    /** Returns the address for the key's shortcut, which is empty if it needs none, or null if the key is not hot. */
    @Nullable
    String gatewayOf(int share, Key key) {
        Hint hint = hints.get(new Place(share, key));
        return hint == null ? null : hint.gateway;
    }

    /** Returns the gateways on the servers that follow the hot keys' leaders. */
    Set<String> followers() {
        Set<String> followers = new LinkedHashSet<>();
        hints.values().forEach(hint -> followers.addAll(hint.followers));
        return followers;
    }

    /** Returns all gateways to which a shortcut would help, the leaders' first. */
    List<String> gateways() {
        return Stream.concat(hints.values().stream().map(Hint::gateway), followers().stream())
                .filter(gateway -> !gateway.isEmpty())
                .distinct()
                .toList();
    }

    /** Returns the hot shares that the gateway's server leads, or else those that it follows. A grant must not wait for a group that it only follows. */
    List<Integer> sharesAt(String gateway) {
        List<Integer> led = sharesOf(hint -> hint.gateway.equals(gateway));
        return led.isEmpty() ? sharesOf(hint -> hint.followers.contains(gateway)) : led;
    }

    private List<Integer> sharesOf(Predicate<Hint> which) {
        return hints.entrySet().stream()
                .filter(hint -> which.test(hint.getValue()))
                .map(hint -> hint.getKey().share)
                .distinct()
                .sorted()
                .toList();
    }

    void forgetUnlessHeardSince(int share, Key key, long sinceMicros) {
        hints.computeIfPresent(new Place(share, key), (place, hint) -> hint.heardAtMicros < sinceMicros ? null : hint);
    }

    void forgetOlderThan(long micros) {
        hints.values().removeIf(hint -> hint.heardAtMicros < micros);
    }
}
