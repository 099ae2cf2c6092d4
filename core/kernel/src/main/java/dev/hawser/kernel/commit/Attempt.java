package dev.hawser.kernel.commit;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.objects.TxId;
import java.util.List;
import java.util.function.Function;

/**
 * One run of a transaction's body. It never changes once sent, and sending it again is harmless.
 *
 * @param number counts from 1, or on from {@link #ADOPTED_BASE}; the next attempt is made only after a denial of this one
 * @param rank the transaction's place in queues for turns, lowest first, or 0 until a gateway has given it one
 * @param snapshot the time of the view that it read
 * @param acknowledgement which earlier outcomes of this id's origin have reached the sender
 * @param parts one for each share touched, in rising order of share
 * @param digest what a gateway has made of the whole attempt, to tell it from other work under the same id and number. It is 0 until then,
 *     and never passes between a process and a gateway
 */
public record Attempt(
        TxId id, int number, long rank, long snapshot, Acknowledgement acknowledgement, List<Part> parts, int digest) {
    /** The largest encoded attempt. */
    public static final int MAX_BYTES = 32 << 20;

    /**
     * The most parts, reads, guards and writes together. A gateway decodes no more list items from one packet. A group
     * does nothing else while it applies them, and this many take it well under the time that starts an election.
     */
    public static final int MAX_ITEMS = 250_000;

    /**
     * A process that has adopted an id numbers its attempts from just above this, and the one that minted the id stays
     * below. So no two attempts have the same name, and votes on one are never taken for votes on the other.
     */
    public static final int ADOPTED_BASE = 1 << 30;

    static final int HELD_BYTES_PER_ITEM = 64;

    public Attempt(TxId id, int number, long rank, long snapshot, long heardThrough, List<Part> parts) {
        this(id, number, rank, snapshot, new Acknowledgement.HeardThrough(heardThrough), parts, 0);
    }

    public Attempt withDigest(int given) {
        return new Attempt(id, number, rank, snapshot, acknowledgement, parts, given);
    }

    public Attempt withParts(List<Part> others) {
        return new Attempt(id, number, rank, snapshot, acknowledgement, others, digest);
    }

    /** Returns the share of a part, without decoding that. */
    public int shareOf(int part) {
        return parts instanceof PlainParts plain
                ? plain.share(part)
                : parts.get(part).share();
    }

    public int itemCount() {
        if (parts instanceof PlainParts plain) {
            return plain.size() + plain.itemsThrough(plain.size() - 1);
        }
        int count = parts.size();
        for (Part part : parts) {
            count += part.reads().size() + part.guards().size() + part.writes().size();
        }
        return count;
    }

    /** Returns about how much memory it takes once it is decoded, which can be ten times its size on the wire. */
    public int heldBytes() {
        if (parts instanceof PlainParts plain) {
            return plain.heldBytes();
        }
        int bytes = HELD_BYTES_PER_ITEM * itemCount();
        for (Part part : parts) {
            bytes += part.payloadBytes();
        }
        return bytes;
    }

    public boolean writesNothing() {
        for (Part part : parts) {
            if (!part.writes().isEmpty()) {
                return false;
            }
        }
        return true;
    }

    public void write(ByteWriter out) {
        id.write(out);
        if (acknowledgement instanceof Acknowledgement.HeardThrough heard) {
            out.writeVarint(number).writeVarint(rank).writeVarint(snapshot).writeVarint(heard.time());
        } else {
            // No attempt has the number 0, so the two forms cannot be confused, in old logs either.
            acknowledgement.write(
                    out.writeByte(0).writeVarint(number).writeVarint(rank).writeVarint(snapshot));
        }
        out.writeList(parts, Part::write);
    }

    public static Attempt read(ByteReader in) {
        return read(in, rest -> rest.readList(Part::read));
    }

    /** Reads it as a gateway does, with {@link EncodedParts}, and rejects what no store should be given. */
    public static Attempt readChecked(ByteReader in) {
        Attempt attempt = read(in, EncodedParts::read);
        ByteReader.require(attempt.number > 0, "attempts count from 1");
        return attempt;
    }

    private static Attempt read(ByteReader in, Function<ByteReader, List<Part>> readParts) {
        TxId id = TxId.read(in);
        int first = in.readInt();
        return new Attempt(
                id,
                first != 0 ? first : in.readInt(),
                in.readVarint(),
                in.readVarint(),
                first != 0 ? new Acknowledgement.HeardThrough(in.readVarint()) : Acknowledgement.read(in),
                readParts.apply(in),
                0);
    }

    /** Writes it as servers pass it on and log it. */
    public void writeWithDigest(ByteWriter out) {
        write(out);
        out.writeFixed32(digest);
    }

    /** Reads it with its digest as a leader does, which leaves {@link PlainParts} encoded. */
    public static Attempt readToDecide(ByteReader in) {
        return read(in, PlainParts::read).withDigest(in.readFixed32());
    }

    public static Attempt readWithDigest(ByteReader in) {
        return read(in).withDigest(in.readFixed32());
    }
}
