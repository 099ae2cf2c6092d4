package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.List;

/**
 * An index on one field of one map, in all shares whose names match a pattern.
 *
 * @param serial tells it from all others that have had its name
 * @param home for a unique index, the group that has all its shares, whose leader alone can judge a value. Otherwise 0
 */
public record IndexEntry(String name, long serial, String pattern, String map, String field, int home) {
    public boolean isUnique() {
        return home != 0;
    }

    public boolean covers(String share) {
        return NamePatterns.matches(pattern, share);
    }

    /** Returns its shares, by name. */
    public List<ShareEntry> sharesAmong(Shares shares) {
        return shares.withPrefix(pattern.split("\\*", -1)[0]).stream()
                .filter(share -> covers(share.name()))
                .toList();
    }

    /** Tells whether it needs this share of its own in another group. Only a recovery that has lost a move leaves one there. */
    public boolean isAstray(ShareEntry share) {
        return isUnique() && (share.group() != home || share.isMoving());
    }

    public List<ShareEntry> straysAmong(Shares shares) {
        return isUnique() ? sharesAmong(shares).stream().filter(this::isAstray).toList() : List.of();
    }

    boolean allowsMerge() {
        return home <= Merges.SURVIVOR;
    }

    void write(ByteWriter out) {
        out.writeString(name)
                .writeVarint(serial)
                .writeString(pattern)
                .writeString(map)
                .writeString(field)
                .writeVarint(home);
    }

    static IndexEntry read(ByteReader in) {
        return new IndexEntry(
                in.readString(), in.readVarint(), in.readString(), in.readString(), in.readString(), in.readInt());
    }
}
