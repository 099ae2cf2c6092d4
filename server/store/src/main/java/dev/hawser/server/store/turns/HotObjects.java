package dev.hawser.server.store.turns;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.GroupReport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A rough count of where transactions lose, for operators. Counts halve now and then, so it shows the recent past. */
public final class HotObjects {
    private static final int MAX_TRACKED = 1024;

    private record Place(int share, Key key) {}

    private final Map<Place, GroupReport.HotObject> counts = new HashMap<>();

    public void lost(Denial denial, String label) {
        if (denial.share() != 0) {
            count(new Place(denial.share(), denial.key()), label);
        }
    }

    /** A request names first a key on which its transaction has lost, or would. */
    public void queued(ToGroup.QueueForTurn request) {
        if (!request.claims().isEmpty()) {
            Claim first = request.claims().get(0);
            count(new Place(first.share(), first.span().from()), request.label());
        }
    }

    public void halve() {
        counts.values().removeIf(hot -> hot.losses() < 2);
        counts.replaceAll(
                (place, hot) -> new GroupReport.HotObject(hot.share(), hot.key(), hot.losses() / 2, hot.label()));
    }

    public List<GroupReport.HotObject> hottest(int limit) {
        return counts.values().stream()
                .sorted(Comparator.comparingLong(GroupReport.HotObject::losses).reversed())
                .limit(limit)
                .toList();
    }

    private void count(Place place, String label) {
        GroupReport.HotObject known = counts.get(place);
        if (known != null) {
            counts.put(
                    place,
                    new GroupReport.HotObject(
                            place.share(), place.key(), known.losses() + 1, label.isEmpty() ? known.label() : label));
        } else if (counts.size() < MAX_TRACKED) {
            counts.put(place, new GroupReport.HotObject(place.share(), place.key(), 1, label));
        }
    }
}
