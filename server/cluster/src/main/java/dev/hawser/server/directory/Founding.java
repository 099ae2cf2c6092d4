package dev.hawser.server.directory;

import java.util.List;

/**
 * An operator's order to make a new cluster.
 *
 * @param cluster a random number other than 0
 * @param members the first servers; every store among them must start before all groups can
 * @param replicas how many copies of each group there are: 1, 3 or 5
 * @param groups how many groups hold shares
 * @param forRestore whether the cluster serves nothing until a backup has been restored into it
 */
public record Founding(
        long cluster,
        List<Member> members,
        int replicas,
        int groups,
        SharePlacement placement,
        boolean forRestore,
        Secret secret) {

    /** The most groups that a cluster can have. Every gateway follows every group that is in use. */
    public static final int MAX_GROUPS = 256;

    public Founding {
        members = List.copyOf(members);
        int stores = (int) members.stream().filter(Member::store).count();
        check(cluster != 0, "a cluster's id cannot be 0");
        check(replicas == 1 || replicas == 3 || replicas == 5, "a cluster has 1, 3 or 5 replicas, not " + replicas);
        check(
                stores >= replicas,
                "%d replicas need as many store servers, but there are %d".formatted(replicas, stores));
        check(
                groups >= 1 && groups <= MAX_GROUPS,
                "a cluster has 1 to %d groups, not %d".formatted(MAX_GROUPS, groups));
        check(members.stream().map(Member::id).distinct().count() == members.size(), "two servers have the same id");
    }

    public Founding(long cluster, List<Member> members, int replicas, int groups) {
        this(cluster, members, replicas, groups, SharePlacement.NEIGHBOURS, false, Secret.NONE);
    }

    private static void check(boolean kept, String rule) {
        if (!kept) {
            throw new IllegalArgumentException(rule);
        }
    }
}
