package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;

/**
 * A share as one version of the directory has it. Its id, name and generation never change.
 *
 * @param id is never given to another share, so nothing that was meant for a deleted share can reach a later one
 * @param generation tells the share from others that have had its name, and is higher for later ones. References hold it, as unlike the id
 *     it survives a restore
 * @param deleting whether its deletion has begun. It keeps its name until its group has logged that
 */
public record ShareEntry(int id, String name, long generation, int group, boolean deleting) {
    public ShareEntry(int id, String name, int group) {
        this(id, name, 0, group, false);
    }

    ShareEntry beingDeleted() {
        return new ShareEntry(id, name, generation, group, true);
    }

    void write(ByteWriter out) {
        out.writeVarint(id)
                .writeString(name)
                .writeVarint(generation)
                .writeVarint(group)
                .writeBoolean(deleting);
    }

    static ShareEntry read(ByteReader in) {
        var share = new ShareEntry(in.readInt(), in.readString(), in.readVarint(), in.readInt(), in.readBoolean());
        ByteReader.require(share.name.length() <= Shares.MAX_NAME_BYTES, "a share's name is too long");
        return share;
    }
}
