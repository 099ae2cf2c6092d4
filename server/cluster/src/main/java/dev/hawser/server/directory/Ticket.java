package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;

/**
 * Names one order, and says what the cluster was like when it was given. {@link Orders} says what it is for.
 *
 * @param id a random number
 * @param version the directory's version then
 * @param expiry the cluster time after which the directory's leader no longer takes the order
 */
public record Ticket(long id, long version, long expiry) {
    public Slice encode() {
        var out = new ByteWriter();
        write(out);
        return out.toSlice();
    }

    /** Reads a ticket that a process has sent back. */
    public static Ticket decode(Slice encoded) {
        ByteReader in = encoded.reader();
        Ticket ticket = read(in);
        in.expectEnd();
        return ticket;
    }

    void write(ByteWriter out) {
        out.writeLong(id).writeVarint(version).writeVarint(expiry).writeVarint(0);
    }

    static Ticket read(ByteReader in) {
        var ticket = new Ticket(in.readLong(), in.readVarint(), in.readVarint());
        PastForces.skipOutages(in);
        return ticket;
    }
}
