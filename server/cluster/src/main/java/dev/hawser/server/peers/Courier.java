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
 * Sends and receives messages for the owner of one loop. All that is sent to a mailbox in one turn of the loop travels
 * as one parcel, because packets cost far more than bytes. A parcel is the sender's cluster time, then the messages.
 * If it comes by way of a third server ({@link Bypasses}), the sender's id, negated, stands before that.
 */
public final class Courier {
    private static final int FULL_PARCEL_BYTES = 256 << 10;
    private static final int MAX_SPARE_WRITERS = 8;

    private final Mesh mesh;
    private final Loop loop;
    private final ClusterClock clock;
    private final Map<Mailbox, Parcel> parcels = new LinkedHashMap<>();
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
        Parcel parcel = parcels.get(to);
        if (parcel == null) {
            parcel = message instanceof Circular circular
                    ? new Parcel(ByteWriter.after(circular.parcel), false)
                    : parcelOf(message);
            parcels.put(to, parcel);
        } else {
            message.write(parcel.out);
        }
        if (parcel.out.size() >= FULL_PARCEL_BYTES) {
            parcels.remove(to);
            mesh.send(to, seal(parcel));
        } else if (!flushPosted) {
            flushPosted = true;
            loop.execute(this::flush);
        }
    }

    /** Encodes a message once, for sending to many. Those who get nothing else in the turn share one array. */
    public Message circular(Message message) {
        return new Circular(seal(parcelOf(message)));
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

    private Parcel parcelOf(Message first) {
        ByteWriter out = writers.take();
        first.write(out.writeLong(clock.now()));
        return new Parcel(out, true);
    }

    private byte[] seal(Parcel parcel) {
        return parcel.reusable ? writers.finish(parcel.out) : parcel.out.toArray();
    }

    private void flush() {
        flushPosted = false;
        parcels.forEach((to, parcel) -> mesh.send(to, seal(parcel)));
        parcels.clear();
    }

    /** What is being collected for one mailbox. One that began as a circular is written on an array that others share. */
    private record Parcel(ByteWriter out, boolean reusable) {}

    private static final class Circular implements Message {
        final byte[] parcel;

        Circular(byte[] parcel) {
            this.parcel = parcel;
        }

        @Override
        public void write(ByteWriter out) {
            out.writeRaw(parcel, Long.BYTES, parcel.length - Long.BYTES);
        }
    }

    /** Takes the messages of a mailbox. */
    public interface Handler<M> {
        void handle(int fromServer, M message);
    }
}
