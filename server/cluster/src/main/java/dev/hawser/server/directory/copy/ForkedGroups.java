package dev.hawser.server.directory.copy;

import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Layout;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The data groups that have stopped because they went on without confirmed commits, as the stores' last heartbeats name them.
 *
 * <p>A share that has left such a group may lack those commits too, and its new group cannot know. Another group on the same volumes was rolled
 * back with it, and may have had no witness. In either case this server serves only
 * operators. The other groups' replicas run on, which lets a recovery still find their logs sound. It runs on the control loop.
 */
public final class ForkedGroups {
    private static final Logger LOG = LoggerFactory.getLogger(ForkedGroups.class);

    private final Map<Integer, List<Integer>> groupsByStore = new TreeMap<>();
    private Runnable onClosed = () -> {};
    private volatile @Nullable Problem problem;

    /** Tells the listener when the server must end its sessions. */
    public void onClosed(Runnable listener) {
        onClosed = listener;
    }

    /** Returns why the server serves only operators, or null. Any thread may ask. */
    public @Nullable Problem problem() {
        return problem;
    }

    void hear(int store, List<Integer> groups, Directory directory) {
        if (groups.isEmpty() && groupsByStore.isEmpty()) {
            return;
        }
        groupsByStore.put(store, groups);
        groupsByStore
                .entrySet()
                .removeIf(
                        word -> word.getValue().isEmpty() || directory.layout().isRemoved(word.getKey()));
        boolean wasOpen = problem == null;
        Problem found = groupsByStore.values().stream()
                .flatMap(List::stream)
                .distinct()
                .filter(group -> mayHaveHarmedOthers(group, directory))
                .findFirst()
                .map(ForkedGroups::describe)
                .orElse(null);
        problem = found;
        if (wasOpen && found != null) {
            LOG.error(found.text());
            onClosed.run();
        }
    }

    private static boolean mayHaveHarmedOthers(int forked, Directory directory) {
        Layout layout = directory.layout();
        List<Integer> volumes = forked > layout.highestGroup()
                ? List.of()
                : layout.group(forked).holders().stream().toList();
        return directory.shares().stream()
                .anyMatch(share -> share.mayHaveLeft(forked)
                        || (share.group() != forked
                                && !Collections.disjoint(
                                        layout.group(share.group()).holders(), volumes)));
    }

    private static Problem describe(int group) {
        return new Problem(
                Problem.Code.TRY_ELSEWHERE,
                ("the gateways serve only operators, as group %d has lost commits, and so may the shares that have left it or are on the same volumes."
                                + " Run 'hawser recover': see 'Recovery' in docs/operations.md")
                        .formatted(group));
    }
}
