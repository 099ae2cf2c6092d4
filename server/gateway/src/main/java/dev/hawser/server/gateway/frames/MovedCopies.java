package dev.hawser.server.gateway.frames;

import dev.hawser.server.gateway.lane.Bookmarks;
import dev.hawser.server.gateway.lane.OpenShare;
import dev.hawser.server.gateway.lane.Routes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps one session from building on a copy that its process may have from a share's former group. That group may have lost a part of
 * it before the move, and the present group knows nothing of that.
 *
 * <p>So the former group is asked about the process's bookmark. If it cannot answer, the share is sent afresh. Until it has answered, no
 * attempt that has read the old copy is validated.
 */
final class MovedCopies {
    private final Routes routes;
    private final Bookmarks bookmarks;

    /** By share, the last view of a copy that this session has not followed through all its moves. */
    private final Map<Integer, Long> oldViews = new HashMap<>();

    /** Those of the shares that no frame has had since. */
    private final Set<Integer> unsent = new HashSet<>();

    MovedCopies(Routes routes, Bookmarks bookmarks) {
        this.routes = routes;
        this.bookmarks = bookmarks;
    }

    /** Notes copies that the process has brought, or whose seals the hub has missed, and the view of each. */
    void add(List<OpenShare> shares, List<Long> views) {
        bookmarks.doubtAll();
        for (int i = 0; i < shares.size(); i++) {
            // A process that asks for a new copy may still have attempts under way that have read its old one.
            oldViews.merge(shares.get(i).id(), views.get(i), (earlier, view) -> view == 0 ? earlier : view);
            unsent.add(shares.get(i).id());
            bookmarks.questionFormerGroupsOf(shares.get(i));
        }
    }

    /** Forgets the copies of all other shares, whose reopening has failed. */
    void keepOnly(List<OpenShare> held) {
        oldViews.keySet().retainAll(held.stream().map(OpenShare::id).collect(Collectors.toSet()));
        unsent.retainAll(oldViews.keySet());
    }

    void remove(int share) {
        oldViews.remove(share);
        unsent.remove(share);
    }

    /** Tells whether a frame of the shares should wait for an answer that is likely to come. */
    boolean awaitAnswer(OpenShare[] shares) {
        return !unsent.isEmpty()
                && Arrays.stream(shares)
                        .map(this::silentGroupsOf)
                        .anyMatch(groups -> !groups.isEmpty() && groups.stream().noneMatch(routes::seemsLeaderless));
    }

    /** Tells whether the process's copy of the share must be replaced, and not be brought up to date. */
    boolean needsFreshCopy(OpenShare share) {
        return !unsent.isEmpty() && !silentGroupsOf(share).isEmpty();
    }

    boolean needFreshCopy(OpenShare[] anyOf) {
        return !unsent.isEmpty() && Arrays.stream(anyOf).anyMatch(this::needsFreshCopy);
    }

    private List<Integer> silentGroupsOf(OpenShare share) {
        return unsent.contains(share.id()) ? bookmarks.questionFormerGroupsOf(share) : List.of();
    }

    /** Hears that a frame of the open shares has been made. */
    void onFrame(ShareSet open) {
        if (!unsent.isEmpty()) {
            unsent.removeIf(share -> open.get(share) != null);
        }
    }

    /** Tells whether a snapshot of the share may hold something that a former group has lost. */
    boolean isInDoubt(OpenShare share, long snapshot) {
        return share.tap().move() > 0
                && snapshot <= oldViews.getOrDefault(share.id(), -1L)
                && !bookmarks.questionFormerGroupsOf(share).isEmpty();
    }
}
