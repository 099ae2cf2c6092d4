package dev.hawser.torture.rig;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.ToLane;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one server sends another on one connection, less the messages that a test rejects. */
final class Sieve extends InputStream {
    private static final int PREAMBLE_BYTES = 4;
    private static final int MAILBOX_NUMBER_BITS = 24;

    private final DataInputStream source;
    private final int fromServer;
    private final int toServer;
    private final Predicate<Sighting> passes;
    private @Nullable InputStream sifted;

    Sieve(InputStream source, int fromServer, int toServer, Predicate<Sighting> passes) {
        this.source = new DataInputStream(new BufferedInputStream(source));
        this.fromServer = fromServer;
        this.toServer = toServer;
        this.passes = passes;
    }

    @Override
    public int read() throws IOException {
        return next().read();
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        return next().read(buffer, offset, length);
    }

    private InputStream next() throws IOException {
        while (sifted == null || sifted.available() == 0) {
            sifted = new ByteArrayInputStream(sifted == null ? take(PREAMBLE_BYTES) : siftFrame());
        }
        return sifted;
    }

    private byte[] siftFrame() throws IOException {
        int length = source.readInt();
        int tag = source.readInt();
        byte[] body = take(length);
        boolean forTheMeshItself = tag < 0;
        byte[] kept = forTheMeshItself ? body : sift(mailbox(tag), body);
        return kept == null
                ? new byte[0]
                : ByteBuffer.allocate(2 * Integer.BYTES + kept.length)
                        .putInt(kept.length)
                        .putInt(tag)
                        .put(kept)
                        .array();
    }

    private static Object readWithoutBookmarks(ByteReader in) {
        ToGroup message = ToGroup.read(in);
        return message instanceof ToGroup.Given given ? given.message() : message;
    }

    private byte @Nullable [] sift(Mailbox to, byte[] body) {
        Function<ByteReader, Object> decoder = switch (to.kind()) {
            case GROUP -> to.number() == 0 ? null : Sieve::readWithoutBookmarks;
            case HUB -> ToHub::read;
            case LANE -> ToLane::read;
            default -> null;
        };
        if (decoder == null) {
            return passes.test(new Sighting(fromServer, to, null)) ? body : null;
        }
        // A parcel is its sender's time, and then any number of messages. One that was passed on starts with an id.
        var in = new ByteReader(body);
        var kept = new ByteArrayOutputStream();
        if (in.readLong() < 0) {
            in.skip(Long.BYTES);
        }
        kept.write(body, 0, in.position());
        while (in.hasMore()) {
            int start = in.position();
            Object message = decoder.apply(in);
            var out = new ByteWriter();
            if (message instanceof ToGroup.Bundle bundle) {
                List<Bookmark> bookmarks =
                        ToGroup.read(new ByteReader(body, start, in.position() - start)) instanceof ToGroup.Given given
                                ? given.bookmarks()
                                : List.of();
                for (ToGroup.Validate part : bundle.unpack(to.number())) {
                    if (passes.test(new Sighting(fromServer, to, part))) {
                        ToGroup.Given.of(bookmarks, part).write(out);
                    }
                }
            } else if (message instanceof ToLane.Commits commits) {
                commits.forEach(vote -> {
                    if (passes.test(new Sighting(fromServer, to, vote))) {
                        vote.write(out);
                    }
                });
            } else if (passes.test(new Sighting(fromServer, to, message))) {
                out.writeRaw(body, start, in.position() - start);
            }
            kept.write(out.array(), 0, out.size());
        }
        return kept.toByteArray();
    }

    private Mailbox mailbox(int tag) {
        return new Mailbox(
                toServer, Mailbox.Kind.values()[tag >>> MAILBOX_NUMBER_BITS], tag & ((1 << MAILBOX_NUMBER_BITS) - 1));
    }

    private byte[] take(int count) throws IOException {
        byte[] bytes = new byte[count];
        source.readFully(bytes);
        return bytes;
    }
}
