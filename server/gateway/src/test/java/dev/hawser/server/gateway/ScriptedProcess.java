package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.ToProcess.FrameEnd;
import dev.hawser.kernel.wire.ToProcess.FramePart;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.sessions.LocalProcess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The far end of a link. It sends what the test says, keeps what it hears, and applies frames to plain maps. */
final class ScriptedProcess extends LocalProcess {
    /** Every message that has come, with the packet that it came in. */
    final List<List<ToProcess>> packets = new ArrayList<>();

    /** The kinds of the sections so far, in order. */
    final List<Section.Kind> sections = new ArrayList<>();

    /** The times of the entries so far, in order. */
    final List<Long> entryTimes = new ArrayList<>();

    byte[] largestPacket = new byte[0];
    long view;
    long provenProbe;

    boolean appliesFrames = true;
    long bytesReceived;

    /** The link is congested once it has been sent this many bytes. */
    long congestedAtBytes = Long.MAX_VALUE;

    Runnable onFrame = () -> {};

    private final Scene scene;

    private final List<ToProcess> unread = new ArrayList<>();
    private final Map<Integer, Map<Key, byte[]>> copies = new TreeMap<>();
    private final List<Section> staged = new ArrayList<>();
    private final Timer probing;
    private long probes;
    private int requests;
    private boolean welcomed;

    ScriptedProcess(Scene scene) {
        this.scene = scene;
        connect(scene.gateway.accept(0, this));
        this.probing = scene.loop.every(Micros.ofMillis(250), () -> {
            if (welcomed) {
                giveReceipt();
                post(new ToGateway.Probe(++probes).encode());
            }
        });
    }

    /** Sends messages in one packet, and lets all happen that takes no time. */
    void say(ToGateway... messages) {
        var packet = new ByteWriter();
        Arrays.stream(messages).forEach(message -> message.write(packet));
        post(packet.toArray());
        scene.settle();
    }

    void sendPartOfAPacket() {
        gateway().onBytes();
    }

    long probe() {
        say(new ToGateway.Probe(++probes));
        return probes;
    }

    void stopProbing() {
        probing.cancel();
    }

    void askToOpen(ShareEntry... shares) {
        post(new ToGateway.Open(
                        ++requests, Arrays.stream(shares).map(ShareEntry::name).toList(), false)
                .encode());
    }

    /** Comes back in a new session, with the copies and the view of this one. */
    ScriptedProcess resume() {
        disconnect();
        return fork(ToGateway.Hello.Role.ORDINARY);
    }

    /** Starts one more session, with the copies and the view of this one. */
    ScriptedProcess fork(ToGateway.Hello.Role role) {
        return fork(role, ToGateway.VERSION);
    }

    ScriptedProcess fork(ToGateway.Hello.Role role, int newestVersion) {
        var next = new ScriptedProcess(scene);
        next.view = view;
        copies.forEach((share, copy) -> next.copies.put(share, new TreeMap<>(copy)));
        next.post(new ToGateway.Hello(
                        ToGateway.VERSION, ScriptedCatalog.CLUSTER, "", view, List.copyOf(copies.keySet()), role)
                .speakingUpTo(newestVersion)
                .encode());
        return next;
    }

    void congest() {
        congestedAtBytes = 0;
    }

    /** Ends the congestion, until so many more bytes have been sent. */
    void drain(long roomBytes) {
        congestedAtBytes = bytesReceived + roomBytes;
        if (!isClosed()) {
            gateway().onDrained();
        }
    }

    void drain() {
        drain(Integer.MAX_VALUE);
    }

    /** Returns the messages of a kind that have come since it was last asked for that kind. */
    <M extends ToProcess> List<M> take(Class<M> kind) {
        List<M> taken = unread.stream().filter(kind::isInstance).map(kind::cast).toList();
        unread.removeIf(kind::isInstance);
        return taken;
    }

    <M extends ToProcess> M takeOne(Class<M> kind) {
        List<M> taken = take(kind);
        assertThat(taken).as(kind.getSimpleName()).hasSize(1);
        return taken.get(0);
    }

    Problem.Code goodbye() {
        assertThat(isClosed()).as("closed").isTrue();
        return takeOne(ToProcess.Goodbye.class).problem().code();
    }

    boolean holds(ShareEntry share) {
        return copies.containsKey(share.id());
    }

    /** Returns its copy of a share, with the objects in hexadecimal. */
    Map<Key, String> objects(ShareEntry share) {
        Map<Key, String> objects = new TreeMap<>();
        Objects.requireNonNull(copies.get(share.id()))
                .forEach((key, object) -> objects.put(key, HexFormat.of().formatHex(object)));
        return objects;
    }

    /** Returns its copy of a share of counters. */
    Map<String, Long> counters(ShareEntry share) {
        Map<String, Long> counters = new TreeMap<>();
        copies.getOrDefault(share.id(), Map.of())
                .forEach((key, object) -> counters.put(key.toString(), Counter.valueOf(object)));
        return counters;
    }

    @Override
    public void send(byte[] packet) {
        bytesReceived += packet.length;
        largestPacket = packet.length > largestPacket.length ? packet : largestPacket;
        super.send(packet);
    }

    @Override
    protected void hear(List<ToProcess> messages) {
        packets.add(messages);
        unread.addAll(messages);
        messages.forEach(this::hear);
    }

    private void hear(ToProcess message) {
        if (message instanceof ToProcess.Welcome) {
            welcomed = true;
        } else if (message instanceof ToProcess.AskReceipt) {
            scene.loop.execute(this::giveReceipt);
        } else if (message instanceof ToProcess.Opened) {
            assertThat(staged).as("a frame under way at an Opened").isEmpty();
        } else if (message instanceof FramePart part && appliesFrames) {
            staged.add(part.section());
        } else if (message instanceof FrameEnd end) {
            assertThat(end.view()).isGreaterThanOrEqualTo(view);
            staged.forEach(this::apply);
            staged.clear();
            view = end.view();
            provenProbe = end.probe();
            onFrame.run();
        }
    }

    private void apply(Section section) {
        sections.add(section.kind());
        if (section.kind() == Section.Kind.FRESH_COPY) {
            copies.put(section.share(), new TreeMap<>());
        }
        Map<Key, byte[]> copy = Objects.requireNonNull(copies.get(section.share()));
        Consumer<Change> apply = change -> copy.compute(change.key(), (key, before) -> change.applyTo(before));
        for (ByteReader in = section.data().reader(); in.hasMore(); ) {
            if (section.kind() == Section.Kind.ENTRIES) {
                LogEntry entry = LogEntry.read(in);
                entryTimes.add(entry.time());
                entry.forEachChange(apply);
            } else {
                apply.accept(Change.read(in));
            }
        }
    }

    @Override
    public boolean isCongested() {
        return bytesReceived >= congestedAtBytes;
    }

    @Override
    public void close() {
        super.close();
        probing.cancel();
    }
}
