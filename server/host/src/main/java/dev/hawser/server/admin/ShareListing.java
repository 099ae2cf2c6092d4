package dev.hawser.server.admin;

import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.peers.Paths;
import java.util.List;

/**
 * The result of the command {@code shares}.
 *
 * @param deletions how many deletions have ever begun in the cluster, whatever the names
 * @param shares those with the prefix that was asked for, by name
 */
public record ShareListing(long deletions, List<Item> shares) {
    /** One share. Its leader is 0 if none is known. */
    public record Item(String name, long generation, int group, int leader, boolean deleting) {}

    static ShareListing of(Shares shares, String prefix, Paths paths) {
        long deletions = shares.deleted().size()
                + shares.stream().filter(ShareEntry::deleting).count();
        return new ShareListing(
                deletions,
                shares.withPrefix(prefix).stream()
                        .map(share -> itemOf(share, paths))
                        .toList());
    }

    private static Item itemOf(ShareEntry share, Paths paths) {
        Paths.Leader leader = paths.leaderOf(share.group());
        return new Item(
                share.name(),
                share.generation(),
                share.group(),
                leader == null ? 0 : leader.server(),
                share.deleting());
    }
}
