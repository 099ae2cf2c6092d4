package dev.hawser.launch;

import dev.hawser.server.directory.SharePlacement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The shape of a cluster on one machine. Store servers have the ids from 1, and separate gateways those that follow.
 *
 * <pre>{@code ClusterPlan.servers(5).replicas(3).groups(10).setting("threads.store", "2")}</pre>
 */
public final class ClusterPlan {
    /** Chooses the address at which one server reaches another, such as that of a proxy between them. */
    @FunctionalInterface
    public interface Router {
        /** Is asked once for each ordered pair, before either starts. {@code address} is where {@code to} listens. */
        String route(int from, int to, String address);
    }

    final int servers;
    final Map<String, String> settings = new LinkedHashMap<>();
    final List<String> jvmOptions = new ArrayList<>();
    int replicas;
    int groups = 1;
    SharePlacement placement = SharePlacement.NEIGHBOURS;
    int gateways;
    int spares;
    int zones;
    int firstPort;
    boolean secured;
    boolean warmedUp;
    boolean forRestore;
    Router router = (from, to, address) -> address;

    private ClusterPlan(int servers) {
        this.servers = atLeast(1, servers, "servers");
        this.replicas = servers >= 3 ? 3 : 1;
    }

    /** Plans servers that are both store and gateway, with one data group, and three replicas if they suffice. */
    public static ClusterPlan servers(int count) {
        return new ClusterPlan(count);
    }

    public ClusterPlan replicas(int count) {
        if ((count != 1 && count != 3 && count != 5) || count > servers) {
            throw new IllegalArgumentException(
                    "replicas must be 1, 3 or 5, and at most the " + servers + " servers, not " + count);
        }
        replicas = count;
        return this;
    }

    public ClusterPlan groups(int count) {
        groups = atLeast(1, count, "groups");
        return this;
    }

    /** Has the cluster deal all its shares out in turn, and not keep those with neighbouring names together. */
    public ClusterPlan spreadShares() {
        // Off by default, as it puts neighbours into different groups: 88% of the pairs in 'peak', against 17%. It
        // evens the load: the busiest group of 'moves' gets 24% of the picks, against 29%. Both are computed
        // (journal/decisions/cluster/placement.md). Turn it on if busy shares have neighbouring names and seldom share
        // a commit.
        placement = SharePlacement.SPREAD;
        return this;
    }

    /** Adds servers that are only gateways. If there are any, clients are sent to them alone. */
    public ClusterPlan gateways(int count) {
        gateways = atLeast(0, count, "gateways");
        return this;
    }

    /** Prepares more store servers, with the last ids. They are no members until they have been started. */
    public ClusterPlan spares(int count) {
        spares = atLeast(0, count, "spares");
        return this;
    }

    /** Deals the servers out to so many zones, in turn. */
    public ClusterPlan zones(int count) {
        zones = atLeast(0, count, "zones");
        return this;
    }

    String zoneOf(int server) {
        return zones == 0 ? "" : "zone-" + (1 + (server - 1) % zones);
    }

    /** Uses consecutive ports from this one, or with 0 any that are free. */
    public ClusterPlan firstPort(int port) {
        firstPort = atLeast(0, port, "the first port");
        return this;
    }

    /** Turns on TLS and tokens, with certificates and keys made for the occasion. */
    public ClusterPlan secured() {
        // Off by default, as a cluster on loopback needs no security, and each client would need a token. It gains a
        // trial of rights and TLS; that gain was not measured. Turn it on to try those, or to measure as in production.
        // One run cost a tenth more of the servers' processor time and 1 to 2 ms at the median
        // (journal/runs/0.2.0/cost-of-tls.md).
        secured = true;
        return this;
    }

    /** Has the servers warm up as those of {@code hawser server} do. Tests would only be slowed by that. */
    public ClusterPlan warmedUp() {
        // Off by default, as it takes a second or two of each start. In one run each, it cut the p95 of calls at a
        // restarted server's first lead from 363-884 ms to 65-101 (journal/decisions/host/handing-over.md). Turn it on
        // to measure latency across restarts.
        warmedUp = true;
        return this;
    }

    /** Founds a cluster that serves nothing until a backup has been restored into it. */
    public ClusterPlan forRestore() {
        // Off by default, as such a cluster serves nothing until it is restored. It keeps programs that connect early
        // from seeing an empty cluster, or from spoiling the restore; that gain was not measured. Turn it on whenever a
        // backup is to be restored (journal/bugs/resolving-before-the-restore.md).
        forRestore = true;
        return this;
    }

    /** Adds a setting to every server's configuration, by its dotted key. */
    public ClusterPlan setting(String key, String value) {
        settings.put(key, value);
        return this;
    }

    /** Adds options for every server's JVM. */
    public ClusterPlan jvmOptions(String... options) {
        jvmOptions.addAll(List.of(options));
        return this;
    }

    public ClusterPlan router(Router router) {
        this.router = router;
        return this;
    }

    private static int atLeast(int min, int value, String what) {
        if (value < min) {
            throw new IllegalArgumentException(what + " must be at least " + min + ", not " + value);
        }
        return value;
    }
}
