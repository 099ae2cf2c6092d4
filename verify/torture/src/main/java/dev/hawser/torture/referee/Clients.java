package dev.hawser.torture.referee;

import dev.hawser.rig.Diary;
import dev.hawser.rig.Waits;
import dev.hawser.torture.workload.Assignment;
import dev.hawser.torture.workload.Lists;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;

/** The client processes. Each has a seat, which another process takes when it has been killed. For one thread. */
public final class Clients {
    private final Load load;
    private final Lists lists;
    private final Resolver resolver;
    private final Diary diary;
    private final Tally tally = new Tally();
    private final List<String> addresses = new ArrayList<>();
    private final List<Client> seated = new ArrayList<>();
    private int started;

    Clients(Load load, Lists lists, Resolver resolver, Diary diary) {
        this.load = load;
        this.lists = lists;
        this.resolver = resolver;
        this.diary = diary;
    }

    /** Starts the clients, each with the gateways that are given for its seat, which counts from 0. */
    public void start(IntFunction<String> addressesOfSeat) {
        for (int seat = 0; seat < load.clients(); seat++) {
            addresses.add(addressesOfSeat.apply(seat));
            seated.add(startProcess(seat));
        }
    }

    public int seats() {
        return seated.size();
    }

    public Client at(int seat) {
        return seated.get(seat);
    }

    /** Starts a new process in a seat, if the last one is gone. */
    public void refill(int seat) {
        if (at(seat).isGone()) {
            seated.set(seat, startProcess(seat));
        }
    }

    /** Says how the transactions that write have ended so far. */
    public String progress() {
        return tally.toString();
    }

    /** Demands that every client gets one more commit through. */
    public void demandCommits() {
        Map<Client, Long> stalled = new LinkedHashMap<>();
        seated.forEach(client -> stalled.put(client, client.commits()));
        boolean allCommitted = Waits.until(load.patience(), () -> {
            stalled.entrySet().removeIf(client -> client.getKey().commits() > client.getValue());
            return stalled.isEmpty();
        });
        if (!allCommitted) {
            diary.violation(stalled.keySet() + " committed nothing for " + Diary.seconds(load.patience()));
        }
    }

    /** Lets the transactions in flight end, as all must by their deadlines, and ends the processes. */
    void finish() {
        seated.forEach(Client::askToFinish);
        if (!Waits.until(load.patience(), () -> seated.stream().allMatch(Client::isGone))) {
            diary.violation("transactions have outlived their deadlines in "
                    + seated.stream().filter(client -> !client.isGone()).toList());
        }
        killAll();
    }

    void killAll() {
        seated.forEach(Client::kill);
    }

    private Client startProcess(int seat) {
        int number = ++started;
        long seed = new SplittableRandom(load.seed() * 1_000_003 + number).nextLong();
        var assignment = new Assignment(number, addresses.get(seat), load.history(), lists, seed, load.rate());
        return new Client(assignment, resolver, tally, diary);
    }
}
