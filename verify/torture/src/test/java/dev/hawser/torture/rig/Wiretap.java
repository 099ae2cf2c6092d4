package dev.hawser.torture.rig;

import dev.hawser.rig.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** Sits on every link between servers, so that a test can lose particular messages and wait for others. */
public final class Wiretap implements AutoCloseable {
    private final List<Proxy> proxies = new ArrayList<>();
    private final List<Expectation> expectations = new CopyOnWriteArrayList<>();
    private volatile Predicate<Sighting> lost = sighting -> false;

    private record Expectation(Predicate<Sighting> test, CompletableFuture<Sighting> met) {}

    /** Loses these messages from now on, and no others. */
    public void loseOnly(Predicate<Sighting> these) {
        lost = these;
    }

    public void heal() {
        lost = sighting -> false;
    }

    /** Returns a future of the next such message that is sent, whether it is lost or not. */
    public CompletableFuture<Sighting> expect(Predicate<Sighting> test) {
        var expectation = new Expectation(test, new CompletableFuture<>());
        expectations.add(expectation);
        return expectation.met();
    }

    @Override
    public void close() {
        proxies.forEach(Proxy::close);
    }

    String route(int from, int to, String address) {
        var proxy = new Proxy(address, in -> new Sieve(in, from, to, this::passes));
        proxies.add(proxy);
        return proxy.address();
    }

    private boolean passes(Sighting sighting) {
        // Decided first, as the test may change the rule as soon as it hears of this message.
        boolean passes = !lost.test(sighting);
        expectations.stream()
                .filter(expectation -> expectation.test().test(sighting))
                .forEach(expectation -> expectation.met().complete(sighting));
        expectations.removeIf(expectation -> expectation.met().isDone());
        return passes;
    }
}
