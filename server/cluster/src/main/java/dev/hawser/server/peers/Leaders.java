package dev.hawser.server.peers;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.world.Mailbox;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What this server has heard of each group's leader. It is a hint: a wrong one costs a resend. Any thread may use it. */
public final class Leaders {
    /** How often a leader announces itself to every server. */
    public static final long ANNOUNCE_PERIOD_MICROS = Micros.ofMillis(100);

    /** After this long without a word from a group's leader, any other is believed, whatever its term. */
    private static final long SILENCE_MICROS = Micros.ofSeconds(1);

    private final LongSupplier monotonicMicros;
    private final Map<Integer, Leader> byGroup = new ConcurrentHashMap<>();
    private final List<IntConsumer> listeners = new CopyOnWriteArrayList<>();

    public Leaders(LongSupplier monotonicMicros) {
        this.monotonicMicros = monotonicMicros;
    }

    /**
     * A group's leader as last heard from.
     *
     * @param settled every attempt that the group prepared with a proposal up to this time is decided there
     */
    public record Leader(int server, int term, long settled, long heardAtMicros) {}

    public @Nullable Leader of(int group) {
        return byGroup.get(group);
    }

    /** Sends the message to the group's leader, or drops it if none is known. */
    public void send(Courier courier, int group, Message message) {
        Leader leader = byGroup.get(group);
        if (leader != null) {
            courier.send(new Mailbox(leader.server(), Mailbox.Kind.GROUP, group), message);
        }
    }

    /** Takes an announcement. Called on the loop of the server's own mailbox. */
    public void heard(int group, int server, int term, long settled) {
        long now = monotonicMicros.getAsLong();
        Leader known = byGroup.get(group);
        if (known != null && term < known.term() && now - known.heardAtMicros() < SILENCE_MICROS) {
            return;
        }
        byGroup.put(group, new Leader(server, term, settled, now));
        if (known == null || known.term() != term || known.server() != server) {
            listeners.forEach(listener -> listener.accept(group));
        }
    }

    /** Tells the listener, on its loop, of each group that gets a new leader. Running the result stops that. */
    public Runnable onChange(Loop loop, IntConsumer listener) {
        IntConsumer onItsLoop = group -> loop.execute(() -> listener.accept(group));
        listeners.add(onItsLoop);
        return () -> listeners.remove(onItsLoop);
    }
}
