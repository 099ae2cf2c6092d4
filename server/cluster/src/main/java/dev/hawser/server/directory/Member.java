package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;

/**
 * A server of the cluster.
 *
 * @param zone servers in one zone may fail together; empty if none was given
 */
public record Member(int id, String address, boolean store, boolean gateway, String zone) {
    void write(ByteWriter out) {
        out.writeVarint(id)
                .writeString(address)
                .writeBoolean(store)
                .writeBoolean(gateway)
                .writeString(zone);
    }

    static Member read(ByteReader in) {
        return new Member(in.readInt(), in.readString(), in.readBoolean(), in.readBoolean(), in.readString());
    }
}
