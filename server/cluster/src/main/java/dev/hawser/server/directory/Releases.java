package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * The version in which a cluster's servers write, to each other and to their disks, and how far an upgrade has come. It is immutable.
 *
 * @param version rises once every member has declared a higher one, and never falls
 * @param upgraded the servers whose releases speak a higher version
 * @param shortOwnersEnd a time that release 0.5.0 noted and used. It is kept only so that all replicas of the directory write the same bytes
 */
public record Releases(int version, List<Declaration> upgraded, long shortOwnersEnd) {
    /** The {@link #shortOwnersEnd} of a cluster that has not noted it. */
    static final long NO_END = Long.MAX_VALUE;

    private static final int FIRST_VERSION_WITH_END_OF_SHORT_OWNERS = 9;

    /** What a directory has that was written before clusters had a version. */
    static final Releases FIRST = new Releases(8, List.of(), NO_END);

    /** A server's word on the newest version that its release speaks. */
    public record Declaration(int server, int newest) {
        void write(ByteWriter out) {
            out.writeVarint(server).writeVarint(newest);
        }

        static Declaration read(ByteReader in) {
            return new Declaration(in.readInt(), in.readInt());
        }
    }

    /** Takes a server's word, and switches to the newest version that all members have. */
    public Releases with(Declaration word, Layout layout) {
        var declared = new Releases(
                version,
                newestOf(word.server) == word.newest
                        ? upgraded
                        : Stream.concat(upgraded.stream().filter(old -> old.server != word.server), Stream.of(word))
                                .toList(),
                shortOwnersEnd);
        int common = layout.members().stream()
                .mapToInt(server -> Math.max(version, declared.newestOf(server.id())))
                .min()
                .orElse(version);
        return new Releases(
                common,
                declared.upgraded.stream()
                        .filter(each -> each.newest > common && !layout.isRemoved(each.server))
                        .toList(),
                shortOwnersEnd);
    }

    boolean mayEndShortOwners() {
        return shortOwnersEnd == NO_END && version >= FIRST_VERSION_WITH_END_OF_SHORT_OWNERS;
    }

    Releases endingShortOwnersAt(long time) {
        return new Releases(version, upgraded, time);
    }

    /** Returns the members that keep the cluster from switching. There are none unless an upgrade has begun. */
    public List<Integer> awaitingUpgrade(Layout layout) {
        return layout.members().stream()
                .map(ServerEntry::id)
                .filter(server -> !upgraded.isEmpty() && newestOf(server) == version)
                .toList();
    }

    private int newestOf(int server) {
        return upgraded.stream()
                .filter(each -> each.server == server)
                .mapToInt(Declaration::newest)
                .findAny()
                .orElse(version);
    }

    void write(ByteWriter out) {
        out.writeVarint(version).writeList(upgraded, Declaration::write);
    }

    static Releases read(ByteReader in) {
        return new Releases(in.readInt(), in.readList(Declaration::read), NO_END);
    }
}
