package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.SpareWriters;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Sends and receives messages for the owner of one loop. All that is sent to a mailbox in one pass of the loop travels
 * as one parcel, because packets cost far more than bytes. A parcel is the sender's cluster time, then the messages.
 * If it comes by way of a third server ({@link Paths}), the sender's id, negated, stands before that.
 */
public final class Courier {
    private static final int FULL_PARCEL_BYTES = 256 << 10;

    /** After each batch a leader has a parcel for each gateway's hub, and one for each of its lanes. */
    private static final int MAX_SPARE_WRITERS = 64;

    private final Mesh mesh;
    private final Loop loop;
    private final ClusterClock clock;
    private final Map<Mailbox, ByteWriter> parcels = new LinkedHashMap<>();
    private final SpareWriters writers = new SpareWriters(MAX_SPARE_WRITERS);
    private boolean flushPosted;

    public Courier(Mesh mesh, Loop loop, ClusterClock clock) {
        this.mesh = mesh;
        this.loop = loop;
        this.clock = clock;
    }

    public int self() {
        return mesh.self();
    }

    public void send(Mailbox to, Message message) {
        ByteWriter parcel = parcels.computeIfAbsent(to, unused -> writers.take().writeLong(clock.running()));
        message.write(parcel);
        if (parcel.size() >= FULL_PARCEL_BYTES) {
            parcels.remove(to);
            mesh.send(to, writers.finish(parcel));
        } else if (!flushPosted) {
            flushPosted = true;
            loop.execute(this::flush);
        }
    }

    /** Hands each message that reaches one of this server's mailboxes to the handler, on this courier's loop. */
    public <M> void open(Mailbox.Kind kind, int number, Function<ByteReader, M> decoder, Handler<M> handler) {
        mesh.open(kind, number, loop, (fromServer, parcel) -> {
            var in = new ByteReader(parcel);
            long head = in.readLong();
            int sender = head < 0 ? (int) -head : fromServer;
            clock.witness(head < 0 ? in.readLong() : head);
            while (in.hasMore()) {
                handler.handle(sender, decoder.apply(in));
            }
        });
    }

    public void close(Mailbox.Kind kind, int number) {
        mesh.close(kind, number);
    }

    private void flush() {
        flushPosted = false;
        parcels.forEach((to, parcel) -> mesh.send(to, writers.finish(parcel)));
        parcels.clear();
    }

    /** Takes the messages of a mailbox. */
    public interface Handler<M> {
        void handle(int fromServer, M message);
    }
}
