package peers;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * How a step calls a peer's stored code. It is written {@code NAME:LANES:BATCH:FLAG...}, and the name counts as a flag.
 *
 * @param batch how many transactions each lane has in flight
 */
record Calls(int lanes, int batch, Set<String> flags) {
    private static final Set<String> FLAGS = Set.of("packed", "collide", "follow", "watch", "pooled", "early");

    static Calls parse(String[] step) {
        List<String> words = List.of(step);
        if (words.size() < 3 || !FLAGS.containsAll(words.subList(3, words.size()))) {
            throw new IllegalArgumentException("write " + step[0] + ":CONNECTIONS:BATCH, and then any of " + FLAGS);
        }
        return new Calls(Integer.parseInt(step[1]), Integer.parseInt(step[2]), Set.copyOf(words));
    }

    boolean has(String flag) {
        return flags.contains(flag);
    }

    /** Opens the lanes beforehand, so that connecting is not measured. */
    List<Procedures.Lane> open(Peer peer, int count) throws Exception {
        if (!(peer instanceof Procedures procedures)) {
            throw new IllegalArgumentException("only postgres and valkey have stored code");
        }
        List<Procedures.Lane> opened = new ArrayList<>();
        while (opened.size() < count) opened.add(procedures.lane(this));
        return opened;
    }
}
