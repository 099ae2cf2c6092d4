package dev.hawser.audit.client;

import dev.hawser.Share;
import dev.hawser.SharedCounter;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.SharedQueue;
import dev.hawser.audit.record.Step;
import java.util.List;
import java.util.stream.IntStream;

/** The collections of one share: a block of the yard, or a ship. */
record Block(
        int number, Share share, SharedMap<String, Box> slots, SharedQueue<String> trucks, SharedList<String> plan) {
    static final String CRANES = "cranes";
    static final String WAITING = "waiting";

    /** The key that surveys read in one block and write in another. */
    static final String NOTE = "note";

    /** The key that inspections update under a guard. Like all other keys it sorts before the slots, outside their scans. */
    static final String SEAL = "customs-seal";

    /** The key that is saved only if it still has the version that was shown. */
    static final String FORM = "form";

    /** The key under which a ship has its number, which tells it from earlier shares of the same name. */
    static final String NUMBER = "number";

    static Block of(int number, Share share) {
        return new Block(
                number,
                share,
                share.map("slots", Box.class),
                share.queue("trucks", String.class),
                share.list("plan", String.class));
    }

    static List<Block> all(List<Share> shares) {
        return IntStream.range(0, shares.size())
                .mapToObj(n -> of(n, shares.get(n)))
                .toList();
    }

    SharedCounter counter(String name) {
        return name.equals(Step.TALLY)
                ? share.counter(name)
                : share.counter(name).bounded(0, Step.COUNTER_LIMIT);
    }
}
