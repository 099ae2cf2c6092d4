package dev.hawser.simulation.cluster;

import dev.hawser.Range;
import dev.hawser.Share;
import dev.hawser.Snapshot;
import dev.hawser.client.ClientSettings;
import dev.hawser.client.ClientTuning;
import dev.hawser.client.HawserClient;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.SignedBookmark;
import dev.hawser.simulation.world.SimulatedProcess;
import dev.hawser.simulation.world.Timeline;
import dev.hawser.simulation.world.Violation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An application's process, with the real client library in it. */
public final class SimulatedClient {
    private static final int LOOP_LAG_MICROS = 40;
    private static final Duration DEADLINE = Duration.ofSeconds(10);

    private final Timeline timeline;
    private final SimulatedProcess process;
    private final Loop application;
    private final Dialer applicationDialer;
    private final List<String> gateways;
    private final HawserClient hawser;
    private final Map<String, Share> handles = new HashMap<>();
    private final Map<String, Share> remotes = new TreeMap<>();
    private final Set<String> open = new TreeSet<>();
    private UnaryOperator<byte[]> rewrite = UnaryOperator.identity();

    /** Bodies wait for up to {@code bodyLagMicros} on a loop of their own, or with 0, run on the connection's. */
    SimulatedClient(
            SimulatedCluster cluster,
            SimulatedProcess process,
            List<String> gateways,
            int bodyLagMicros,
            ClientTuning tuning,
            boolean operator) {
        this.timeline = cluster.timeline();
        this.process = process;
        this.application = process.newLoop("application", LOOP_LAG_MICROS);
        this.applicationDialer = cluster.links().dialer(process, application);
        this.gateways = gateways;
        Loop connection = process.newLoop("connection", LOOP_LAG_MICROS);
        Executor bodies = bodyLagMicros == 0 ? Runnable::run : process.newLoop("bodies", bodyLagMicros);
        var settings = new ClientSettings(
                gateways, DEADLINE, DEADLINE, () -> "", false, null, bodies, bodies, bodies, true, true, operator,
                tuning);
        Dialer dialer = cluster.links().dialer(process, connection);
        this.hawser = HawserClient.start(
                settings,
                connection,
                (address, listener) ->
                        new RewritingLink(dialer.dial(address, listener), packet -> rewrite.apply(packet)));
    }

    /** Changes each message that it sends from now on, as to play a client of another release. */
    public void rewriteMessages(UnaryOperator<Message> change) {
        rewrite = packet -> {
            var out = new ByteWriter();
            Wiretap.unpack(true, packet)
                    .forEach(message -> change.apply(message).write(out));
            return out.toArray();
        };
    }

    public String name() {
        return process.host();
    }

    public SimulatedProcess process() {
        return process;
    }

    public HawserClient hawser() {
        return hawser;
    }

    /** Returns a loop for the application's own work. */
    public Loop loop() {
        return application;
    }

    /** Opens shares, and creates those that are missing. */
    public CompletableFuture<List<Share>> open(List<String> names) {
        return hawser.createAsync(names).thenApply(shares -> {
            for (Share share : shares) {
                // One handle is kept for each share, so that closing it drops the copy.
                Share earlier = handles.put(share.name(), share);
                if (earlier != null) {
                    earlier.close();
                }
            }
            open.addAll(names);
            return shares;
        });
    }

    /** Opens some ranges of a share, or all of it if none is given. The caller closes the handle. */
    public CompletableFuture<Share> open(String name, List<Range> ranges) {
        CompletableFuture<Share> opened = ranges.isEmpty()
                ? hawser.openAsync(List.of(name)).thenApply(shares -> shares.get(0))
                : hawser.openAsync(name, ranges.get(0), ranges.stream().skip(1).toArray(Range[]::new));
        return opened.thenApply(share -> handles.merge(name, share, (earlier, later) -> later));
    }

    /** Finds a share without opening it. */
    public CompletableFuture<Share> findRemote(String name) {
        return hawser.remoteAsync(name).thenApply(share -> remotes.merge(name, share, (earlier, later) -> later));
    }

    /** Returns the shares that have been found so, by name. */
    public Map<String, Share> remotes() {
        return remotes;
    }

    /** Opens the shares in a session that does without the library and its rules for ids. */
    public CompletableFuture<Forgery> prepareForgery(List<String> shares) {
        var opened = new CompletableFuture<Forgery>();
        application.execute(() -> new Forgery(applicationDialer, gateways.get(0), shares, List.of(), opened));
        return opened;
    }

    /** Begins such a session with a hello that brings the bookmark, and does not wait for its welcome. */
    public CompletableFuture<Forgery> greetWith(SignedBookmark bookmark) {
        return CompletableFuture.supplyAsync(
                () -> new Forgery(
                        applicationDialer, gateways.get(0), List.of(), List.of(bookmark), new CompletableFuture<>()),
                application);
    }

    public void close(String share) {
        open.remove(share);
        share(share).close();
    }

    public List<String> openShares() {
        return List.copyOf(open);
    }

    /** Returns the shares that the snapshot holds, of those that this process has ever had a handle on. */
    public List<String> sharesIn(Snapshot snapshot) {
        return handles.keySet().stream().filter(snapshot::holds).sorted().toList();
    }

    /** Returns the latest handle on a share, which may have been closed since. */
    public Share share(String name) {
        return Objects.requireNonNull(handles.get(name), name);
    }

    /** Calls the action when the future completes, and ends the run if the action throws. */
    public <T> void when(CompletableFuture<T> future, BiConsumer<@Nullable T, @Nullable Throwable> action) {
        future.whenComplete((value, failure) -> guarded(() -> action.accept(value, unwrap(failure))));
    }

    /** Runs a callback of the library's, which would only log what it throws. */
    public void guarded(Runnable callback) {
        try {
            callback.run();
        } catch (Violation violation) {
            timeline.fail(violation);
        } catch (RuntimeException | AssertionError failure) {
            timeline.fail(new Violation(name() + " failed: " + failure, failure));
        }
    }

    @Override
    public String toString() {
        return name();
    }

    private static @Nullable Throwable unwrap(@Nullable Throwable failure) {
        return failure instanceof CompletionException ? failure.getCause() : failure;
    }
}
