package dev.hawser.bench.run;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.Hawser;
import dev.hawser.UnavailableException;
import dev.hawser.bench.measure.Json;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import dev.hawser.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where the cluster keeps a workload's shares. It goes by where the directory wants them, so every machine that asks
 * finds the same, and chooses the same servers for a fault.
 *
 * @param addresses of the store servers, by id
 * @param gateways the servers that are only gateways
 * @param replicas the servers of each group, its leader first
 * @param groups the group of each of the workload's shares
 */
public record Placement(
        Map<Integer, String> addresses,
        List<Integer> gateways,
        Map<Integer, List<Integer>> replicas,
        List<Integer> groups,
        int hotGroup) {
    private static final int DIRECTORY = 0;
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /** Asks the cluster, which needs the admin right. */
    public static Placement of(Hawser hawser, Workload workload) {
        JsonNode status = ask(hawser, "status", "{}");
        Map<Integer, List<Integer>> replicas = new HashMap<>();
        for (JsonNode group : status.path("groups")) {
            int leader = group.path("preferredLeader").asInt();
            List<Integer> servers = new ArrayList<>();
            group.path("wanted").forEach(server -> servers.add(server.asInt()));
            servers.sort(Comparator.comparing(server -> server != leader));
            replicas.put(group.path("group").asInt(), servers);
        }
        Map<Integer, String> addresses = new TreeMap<>();
        List<Integer> gateways = new ArrayList<>();
        for (JsonNode server : status.path("servers")) {
            if (server.path("roles")
                    .valueStream()
                    .anyMatch(role -> role.asText().equals("store"))) {
                addresses.put(server.path("id").asInt(), server.path("address").asText());
            } else {
                gateways.add(server.path("id").asInt());
            }
        }
        Map<String, Integer> groupOf = groupsByName(workload.prefix(), arguments -> ask(hawser, "shares", arguments));
        List<Integer> groups = workload.shares().stream()
                .map(share -> Objects.requireNonNull(groupOf.get(share), share))
                .toList();
        return new Placement(
                addresses,
                gateways,
                replicas,
                groups,
                groups.get(workload.hotShare().orElse(0)));
    }

    /** Every machine asks at the same moment, and a gateway takes only so many of these questions at once. */
    static JsonNode ask(Hawser hawser, String command, String arguments) {
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            try {
                return Json.read(hawser.admin(command, arguments), JsonNode.class);
            } catch (UnavailableException busy) {
                if (System.nanoTime() > deadlineNanos) {
                    throw busy;
                }
                Waits.until(System.nanoTime() + Timetable.SECOND_NANOS / 10);
            }
        }
    }

    /** Reads the listing a page at a time, until one is empty. */
    static Map<String, Integer> groupsByName(String prefix, Function<String, JsonNode> askForPage) {
        Map<String, Integer> groups = new HashMap<>();
        Map<String, String> arguments = new HashMap<>(Map.of("prefix", prefix));
        JsonNode page;
        do {
            page = askForPage.apply(Json.write(arguments)).path("shares");
            for (JsonNode share : page) {
                groups.put(share.path("name").asText(), share.path("group").asInt());
                arguments.put("share", share.path("name").asText());
            }
        } while (!page.isEmpty());
        return groups;
    }

    /** Returns the servers of the hot share's group, its leader first. */
    List<Integer> hotReplicas() {
        return replicas.getOrDefault(hotGroup, List.of());
    }

    /** Returns the ids of the servers that a fault strikes. */
    public List<Integer> victimsOf(Plan.Fault fault) {
        return switch (fault) {
            case FREEZE_SERVER, KILL_SERVER, STUTTER_LEADER -> hotReplicas().subList(0, 1);
            // If only the leader stuttered, the lead could leave it before any queue had formed.
            case STUTTER_SPELL -> hotReplicas();
            case FREEZE_FOLLOWER, EMPTY_FOLLOWER, STUTTER_FOLLOWER ->
                firstOf(hotReplicas().stream().skip(1), fault, "several replicas");
            case FREEZE_GATEWAY, STUTTER_GATEWAY ->
                firstOf(gateways.stream(), fault, "a server that is only a gateway");
            case RESTART_SERVERS ->
                Stream.concat(hotReplicas().stream().sorted(), gateways.stream().limit(1))
                        .toList();
            case SLOW_SERVER -> List.of(slowServer());
            case LOSE_GROUP -> majorityOfOneGroup();
            default -> List.copyOf(addresses.keySet());
        };
    }

    private static List<Integer> firstOf(Stream<Integer> servers, Plan.Fault fault, String need) {
        return List.of(servers.findFirst()
                .orElseThrow(() -> new RunFailedException("--fault " + fault + " needs " + need + ".")));
    }

    /** Returns the workload's shares whose groups have no majority without these servers. */
    List<Integer> sharesLostWith(List<Integer> servers) {
        List<Integer> lost = groupsLostWith(servers);
        return IntStream.range(0, groups.size())
                .filter(share -> lost.contains(groups.get(share)))
                .boxed()
                .toList();
    }

    /** Chooses the leader of another of the workload's groups, since that is what a handoff might wait for. */
    private int slowServer() {
        int hotLeader = hotReplicas().get(0);
        return Stream.concat(
                        groups.stream()
                                .sorted()
                                .map(group ->
                                        replicas.getOrDefault(group, List.of()).get(0)),
                        addresses.keySet().stream())
                .filter(server -> server != hotLeader)
                .findFirst()
                .orElseThrow(() -> new RunFailedException("--fault slow-server needs a second store server."));
    }

    /** Chooses a majority of one group that takes the fewest others with it, and if it can, spares the hot share. */
    private List<Integer> majorityOfOneGroup() {
        List<Integer> victims = groups.stream()
                .distinct()
                .sorted()
                .flatMap(group -> majoritiesOf(replicas.getOrDefault(group, List.of())))
                .min(Comparator.comparingInt(this::harmOfLosing))
                .orElseThrow();
        if (sharesLostWith(victims).size() == groups.size()) {
            throw new RunFailedException("No group can lose its majority alone. --fault lose-group needs more stores.");
        }
        return victims;
    }

    private int harmOfLosing(List<Integer> servers) {
        List<Integer> lost = groupsLostWith(servers);
        boolean losesSpecialGroup = lost.contains(hotGroup) || lost.contains(DIRECTORY);
        return 4 * lost.size()
                + (losesSpecialGroup ? 2 : 0)
                + (servers.contains(hotReplicas().get(0)) ? 1 : 0);
    }

    private static Stream<List<Integer>> majoritiesOf(List<Integer> servers) {
        return IntStream.range(0, 1 << servers.size())
                .filter(chosen -> Integer.bitCount(chosen) == servers.size() / 2 + 1)
                .mapToObj(chosen -> IntStream.range(0, servers.size())
                        .filter(i -> (chosen >> i & 1) == 1)
                        .mapToObj(servers::get)
                        .toList());
    }

    private List<Integer> groupsLostWith(List<Integer> servers) {
        return replicas.entrySet().stream()
                .filter(group ->
                        2 * group.getValue().stream().filter(servers::contains).count()
                                > group.getValue().size())
                .map(Map.Entry::getKey)
                .toList();
    }
}
