package dev.hawser.server.gateway.lookup;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.ShareEntry;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Makes a process a witness of its commits in shares that it has not opened. No frame brings it a bookmark for those, so its session
 * reads nothing from such a share afterwards, and passes on the bookmark of that read. No commit waits for this.
 */
public final class UnopenedWrites {
    private static final Selection NOTHING = Selection.of(Key.EMPTY);

    private final Fetches fetches;
    private final Fetches.Reader session;

    /** By group, a share in which something has been committed since the last read began. */
    private final Map<Integer, ShareEntry> written = new TreeMap<>();

    private final BitSet groupsBeingRead = new BitSet();

    public UnopenedWrites(Fetches fetches, Fetches.Reader session) {
        this.fetches = fetches;
        this.session = session;
    }

    public void onCommitIn(ShareEntry share) {
        written.put(share.group(), share);
    }

    /** Begins at most one read for each group, however many commits there have been. */
    public void fetchBookmarks() {
        if (!written.isEmpty()) {
            List.copyOf(written.values()).stream()
                    .filter(share -> !groupsBeingRead.get(share.group()))
                    .forEach(this::read);
        }
    }

    private void read(ShareEntry share) {
        int group = share.group();
        written.remove(group);
        groupsBeingRead.set(group);
        var fetch = new ToGateway.Fetch(0, share.name(), share.generation(), 0, false, NOTHING);
        fetches.fetch(fetch, session, Answer.of(fetched -> groupsBeingRead.clear(group), problem -> {
            groupsBeingRead.clear(group);
            if (problem.code() == Problem.Code.UNAVAILABLE) {
                written.putIfAbsent(group, share);
            }
        }));
    }
}
