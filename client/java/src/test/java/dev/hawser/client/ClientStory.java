package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.ReadContext;
import dev.hawser.Share;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.client.raw.InsideBody;
import dev.hawser.client.raw.Raw;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.BeforeEach;

/** A client with the shares "yard" and "berth" open at time 100, and the words that tests tell their stories in. */
@SuppressWarnings("NullAway.Init")
abstract class ClientStory {
    static final int YARD = 1;
    static final int BERTH = 2;

    final ManualLoop loop = new ManualLoop();
    final ScriptedGateway gateway = new ScriptedGateway(loop);
    String token = "";
    boolean mayBlock;

    /** Stands for what happens while a thread would block. */
    Runnable whileBlocked = () -> {};

    Executor executor = loop;
    Executor spareExecutor = task -> executor.execute(task);
    HawserClient client;
    Share yard;
    Share berth;

    @BeforeEach
    void connectAndOpen() {
        client = start(List.of("a:1", "b:1"), true);
        var opening = client.openAsync(List.of("yard", "berth"));
        gateway.send(
                new ToProcess.Opened(gateway.take(ToGateway.Open.class).request(), List.of(YARD, BERTH)),
                section(YARD, Section.Kind.FRESH_COPY, put("slot", "full")),
                section(BERTH, Section.Kind.FRESH_COPY, put("slot", "empty")),
                end(100));
        yard = done(opening).get(0);
        berth = done(opening).get(1);
    }

    final HawserClient start(List<String> addresses, boolean learnsGateways) {
        Duration patience = Duration.ofSeconds(10);
        var settings = new ClientSettings(
                addresses,
                patience,
                patience,
                () -> token,
                false,
                null,
                task -> executor.execute(task),
                task -> spareExecutor.execute(task),
                task -> executor.execute(task),
                learnsGateways,
                true,
                false,
                ClientTuning.DEFAULT);
        HawserClient started = new HawserClient(settings, loop, gateway, this::block, List.of());
        gateway.take(ToGateway.Hello.class);
        return started;
    }

    final <T> T done(CompletableFuture<T> future) {
        loop.settle();
        assertThat(future).isDone();
        return future.join();
    }

    /** Tells a call that opens a share once more that the view is current. */
    final void confirmView() {
        // The test plays the gateway, also on a thread that is inside a body.
        boolean wasInside = InsideBody.set(false);
        loop.passMillis(1);
        gateway.send(new ToProcess.FrameEnd(client.snapshot().time(), gateway.lastProbe));
        InsideBody.set(wasInside);
    }

    /** Breaks the link, and returns how the client greets the next gateway. */
    final ToGateway.Hello reconnect() {
        gateway.breakLink();
        loop.passMillis(200);
        return gateway.take(ToGateway.Hello.class);
    }

    final Attempt submitted() {
        return gateway.take(ToGateway.Submit.class).attempt();
    }

    final void assertNothingSubmitted() {
        assertThat(gateway.takeAll(ToGateway.Submit.class)).isEmpty();
    }

    /** Appends to the yard's slot, and returns what it found there. */
    final CompletableFuture<Outcome<String>> rewriteSlot(String suffix) {
        return client.transactAsync(TransactionOptions.labelled("rewrite"), tx -> {
            String found = read(tx, "yard", "slot");
            write(tx, "yard", "slot", found + suffix);
            return found;
        });
    }

    /** Confirms an attempt that only puts, and sends the frame that holds it. */
    final void commit(Attempt attempt, long time) {
        gateway.send(new ToProcess.Committed(attempt.id(), attempt.number(), time));
        for (Part part : attempt.parts()) {
            gateway.send(entry(part.share(), time, attempt.id(), part.writes().toArray(Change[]::new)));
        }
        gateway.send(end(time));
    }

    final void deny(Attempt attempt, Denial.Reason reason, long rank) {
        gateway.send(
                new ToProcess.Denied(attempt.id(), attempt.number(), rank, new Denial(reason, YARD, Key.of("slot"))));
    }

    static String read(ReadContext context, String share, String key) {
        byte[] object = Raw.reader(context, share).get(Key.of(key));
        Slice value = object == null ? null : Fields.find(object, "v");
        return value == null
                ? "absent"
                : new String(value.array(), value.offset(), value.length(), StandardCharsets.UTF_8);
    }

    static void write(Transaction tx, String share, String key, String value) {
        Raw.writer(tx, share).write(put(key, value));
    }

    static Change put(String key, String value) {
        return new Change.Put(Key.of(key), Fields.of("v", value.getBytes(StandardCharsets.UTF_8)));
    }

    static Change doubt(TxId id, String key, Integer... otherShares) {
        return new Change.Put(Doubt.keyOf(id, 1), new Doubt(id, List.of(Key.of(key)), List.of(otherShares)).toObject());
    }

    static Change settle(TxId id) {
        return new Change.Delete(Doubt.keyOf(id, 1));
    }

    private boolean block() {
        whileBlocked.run();
        return mayBlock;
    }

    static TxId foreign(long birth) {
        return new TxId(0, 2, birth);
    }

    static ToProcess entry(int share, long time, TxId id, Change... changes) {
        var out = new ByteWriter();
        new LogEntry(time, id, encode(changes)).write(out);
        return new ToProcess.FramePart(new Section(share, Section.Kind.ENTRIES, out.toSlice()));
    }

    static ToProcess section(int share, Section.Kind kind, Change... changes) {
        return new ToProcess.FramePart(new Section(share, kind, encode(changes)));
    }

    static ToProcess end(long view) {
        return new ToProcess.FrameEnd(view, 0);
    }

    static Problem problem(Problem.Code code) {
        return new Problem(code, "as scripted");
    }

    private static Slice encode(Change... changes) {
        var out = new ByteWriter();
        for (Change change : changes) {
            change.write(out);
        }
        return out.toSlice();
    }
}
