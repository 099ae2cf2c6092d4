package dev.hawser.simulation.world;

import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Connects processes to whoever listens at an address. */
public final class Links {
    private static final long CONNECT_TIMEOUT_MICROS = Micros.ofSeconds(3);
    private static final long CONNECT_RETRY_MICROS = Micros.ofMillis(250);

    final Network network;
    final int congestedBytes;
    private final Map<String, Listening> listening = new HashMap<>();
    private final List<LinkEnd> dialled = new ArrayList<>();
    private final Map<String, Long> bytesPerSecond = new HashMap<>();
    private final Map<String, Long> extraMicros = new HashMap<>();
    private final Map<String, Supplier<String>> balancers = new HashMap<>();
    private final List<Tap> moreTaps = new ArrayList<>();
    private Tap tap = (from, to, fromDialler, message) -> {};

    /** Takes the links that reach an address. */
    public interface Acceptor {
        /** Returns the loops among which links are shared out. */
        List<Loop> loops();

        /** Called on the loop with that number. */
        Link.Listener accept(int loop, Link link);
    }

    /** Sees each message as it is sent. */
    public interface Tap {
        void see(String from, String to, boolean fromDialler, byte[] message);
    }

    private record Listening(SimulatedProcess process, Acceptor acceptor) {}

    /** A link counts as congested while more than so many bytes wait on it. */
    public Links(Network network, int congestedBytes) {
        this.network = network;
        this.congestedBytes = congestedBytes;
    }

    public void listen(String address, SimulatedProcess process, Acceptor acceptor) {
        listening.put(address, new Listening(process, acceptor));
    }

    /** Has each link that is dialled at the address go to the one that the balancer then chooses. */
    public void balance(String address, Supplier<String> balancer) {
        balancers.put(address, balancer);
    }

    public Dialer dialer(SimulatedProcess process, Loop loop) {
        return (address, listener) -> {
            var end = new LinkEnd(this, process, loop, true);
            end.setListener(listener);
            dialled.add(end);
            long giveUpMicros = network.timeline.nowMicros() + CONNECT_TIMEOUT_MICROS;
            String target = balancers.getOrDefault(address, () -> address).get();
            network.timeline.after(delayMicros(), () -> connect(end, target, giveUpMicros));
            return end;
        };
    }

    public void setTap(Tap tap) {
        this.tap = tap;
    }

    /** Has one more tap see each message, beside the one that is set. Running the result ends that. */
    public Runnable addTap(Tap another) {
        moreTaps.add(another);
        return () -> moreTaps.remove(another);
    }

    /** Limits what each link of the host carries. Running the result lifts the limit. */
    public Runnable throttle(String host, long limit) {
        bytesPerSecond.put(host, limit);
        return () -> bytesPerSecond.remove(host);
    }

    /** Moves the host further away: whatever it sends or is sent takes so much longer. */
    public void lengthen(String host, long micros) {
        extraMicros.put(host, micros);
    }

    /** Breaks the links that the host has dialled. Both ends are told. */
    public void reset(String host) {
        openLinksOf(host).forEach(LinkEnd::reset);
    }

    /** Makes the links that the host has dialled swallow everything from now on, in one direction or both. */
    public void blackHole(String host, Direction direction) {
        openLinksOf(host).forEach(end -> end.blackHole(direction));
    }

    /** Returns the host to which the host last made a link that is still open. */
    public Optional<String> peerOf(String host) {
        return openLinksOf(host).stream()
                .flatMap(end -> end.peerHost().stream())
                .reduce((older, newer) -> newer);
    }

    long delayMicros() {
        return network.weather().delayMicros(network.dice);
    }

    long delayMicros(String from, String to) {
        return delayMicros() + extraMicros.getOrDefault(from, 0L) + extraMicros.getOrDefault(to, 0L);
    }

    long transferMicros(String from, String to, int bytes) {
        Long limit = bytesPerSecond.getOrDefault(from, bytesPerSecond.get(to));
        return limit == null ? 0 : bytes * 1_000_000L / limit;
    }

    void sent(String from, String to, boolean fromDialler, byte[] message) {
        network.timeline.witness(message);
        tap.see(from, to, fromDialler, message);
        moreTaps.forEach(another -> another.see(from, to, fromDialler, message));
    }

    private List<LinkEnd> openLinksOf(String host) {
        dialled.removeIf(end -> !end.isOpen());
        return dialled.stream().filter(end -> end.process.host().equals(host)).toList();
    }

    private void connect(LinkEnd end, String address, long giveUpMicros) {
        Listening target = listening.get(address);
        String from = end.process.host();
        if (!end.isOpen()) {
            return;
        }
        if (target != null
                && !(network.reaches(from, target.process().host())
                        && network.reaches(target.process().host(), from))) {
            if (network.timeline.nowMicros() < giveUpMicros) {
                network.timeline.after(CONNECT_RETRY_MICROS, () -> connect(end, address, giveUpMicros));
            } else {
                end.lose("the connection timed out");
            }
        } else if (target == null || !target.process().isAlive()) {
            end.lose("the connection was refused");
        } else {
            accept(end, target);
        }
    }

    private void accept(LinkEnd dialling, Listening target) {
        List<Loop> loops = target.acceptor().loops();
        int number = network.dice.between(0, loops.size() - 1);
        var accepted = new LinkEnd(this, target.process(), loops.get(number), false);
        loops.get(number).execute(() -> accepted.setListener(target.acceptor().accept(number, accepted)));
        accepted.join(dialling);
        dialling.join(accepted);
    }
}
