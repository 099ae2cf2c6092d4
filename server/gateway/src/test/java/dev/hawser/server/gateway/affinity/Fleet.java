package dev.hawser.server.gateway.affinity;

import dev.hawser.kernel.runtime.Silence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A model of gateways and their processes. Each gateway decides with the real {@link Loads}, on heartbeats that are up to 200 ms old. */
final class Fleet {
    private static final int STEP_MILLIS = 10;
    private static final int PREPARING_MILLIS = 1_000;

    final List<Client> processes = new ArrayList<>();
    final Set<Integer> down = new HashSet<>();
    final Set<Integer> stores = new HashSet<>();
    /** The shares that each gateway has ever copied. */
    final List<Set<Integer>> copied = new ArrayList<>();

    int moves;

    private final Random random = new Random(1);
    private final int shareCount;
    private final List<Loads> gateways = new ArrayList<>();
    private final Set<String> addresses;
    private final List<Runnable> due = new ArrayList<>();
    private long nowMillis;

    final class Client {
        int[] shares;
        int gateway;
        private Footprint footprint;
        private boolean moving;
        private long restsUntilMillis;

        private Client(int[] shares) {
            this.shares = shares;
            footprint = Footprint.of(shares, shareCount);
        }

        void hold(int[] others) {
            gateways.get(gateway).addOwnLoad(-footprint.load());
            shares = others;
            footprint = Footprint.of(shares, shareCount);
            arrive(gateway);
        }

        private void arrive(int at) {
            gateway = at;
            gateways.get(at).addOwnLoad(footprint.load());
            Arrays.stream(shares).forEach(copied.get(at)::add);
        }
    }

    Fleet(int gatewayCount, int shareCount) {
        this.shareCount = shareCount;
        for (int server = 0; server < gatewayCount; server++) {
            gateways.add(new Loads(server, AffinitySettings.DEFAULT, () -> 1_000 * nowMillis, Silence.SHIPPED));
            copied.add(new HashSet<>());
        }
        addresses = IntStream.range(0, gatewayCount).mapToObj(String::valueOf).collect(Collectors.toSet());
        passMillis(20_000);
    }

    /** Dials at random, and follows up to four referrals before the first open. */
    Client connect(int... shares) {
        var process = new Client(shares);
        int at = random.nextInt(gateways.size());
        while (down.contains(at)) {
            at = random.nextInt(gateways.size());
        }
        for (int hops = 0; hops < 4; hops++) {
            Loads loads = gateways.get(at);
            loads.addOwnLoad(process.footprint.load());
            Loads.Move move = loads.beginMove(loads.ring(addresses), process.footprint, true);
            loads.addOwnLoad(-process.footprint.load());
            if (move == null) {
                break;
            }
            loads.end(move);
            at = Integer.parseInt(move.address());
        }
        process.arrive(at);
        processes.add(process);
        return process;
    }

    void fail(int server) {
        down.add(server);
        Ring ring = gateways.get(server).ring(addresses);
        for (Client process : processesOf(server)) {
            gateways.get(server).addOwnLoad(-process.footprint.load());
            process.arrive(ring.fallbackOrder(process.footprint, random.nextBoolean()).stream()
                    .map(Integer::parseInt)
                    .filter(other -> !down.contains(other))
                    .findFirst()
                    .orElseThrow());
        }
    }

    void passMillis(long millis) {
        for (long end = nowMillis + millis; nowMillis < end; nowMillis += STEP_MILLIS) {
            if (nowMillis % 200 == 0) {
                List<GatewayLoad> heard = IntStream.range(0, gateways.size())
                        .mapToObj(server -> new GatewayLoad(
                                server,
                                "" + server,
                                stores.contains(server),
                                !down.contains(server),
                                gateways.get(server).ownLoad(),
                                down.contains(server) ? GatewayLoad.DOWN : 0))
                        .toList();
                gateways.forEach(loads -> loads.hear(heard));
            }
            if (nowMillis % PREPARING_MILLIS == 0) {
                due.forEach(Runnable::run);
                due.clear();
            }
            if (nowMillis % 500 == 250) {
                IntStream.range(0, gateways.size()).forEach(this::review);
            }
        }
    }

    List<Integer> loads() {
        return gateways.stream().map(Loads::ownLoad).toList();
    }

    List<Client> processesOf(int server) {
        return processes.stream().filter(process -> process.gateway == server).toList();
    }

    /** Returns how many shares each gateway's processes hold. */
    List<Integer> held() {
        return IntStream.range(0, gateways.size())
                .mapToObj(server -> (int) processesOf(server).stream()
                        .flatMapToInt(process -> Arrays.stream(process.shares))
                        .distinct()
                        .count())
                .toList();
    }

    private void review(int server) {
        Loads loads = gateways.get(server);
        Ring ring = loads.ring(addresses);
        Ring atStart = ring;
        List<Client> movable = processesOf(server).stream()
                .filter(process -> !process.moving && nowMillis >= process.restsUntilMillis)
                .sorted(Comparator.comparingDouble(process -> -atStart.misfit(process.footprint)))
                .toList();
        for (Client process : movable) {
            Loads.Move move = loads.hasRoomForMove() ? loads.beginMove(ring, process.footprint, false) : null;
            if (move != null) {
                ring = loads.ring(addresses);
                process.moving = true;
                due.add(() -> {
                    moves++;
                    process.moving = false;
                    process.restsUntilMillis = nowMillis + 60_000;
                    loads.end(move);
                    loads.addOwnLoad(-process.footprint.load());
                    process.arrive(Integer.parseInt(move.address()));
                });
            }
        }
    }
}
