package dev.hawser.client.connection;

import dev.hawser.kernel.wire.Bookmark;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How far the process has seen each group's history. By these a gateway can tell that the cluster has lost some of it. */
final class Bookmarks {
    private final Map<Integer, Bookmark> byGroup = new TreeMap<>();
    private final Map<Integer, Bookmark> unknownToMainSession = new TreeMap<>();

    List<Bookmark> all() {
        return List.copyOf(byGroup.values());
    }

    void note(List<Bookmark> bookmarks, boolean fromShortcut) {
        for (Bookmark bookmark : bookmarks) {
            Bookmark known = byGroup.get(bookmark.group());
            if (known == null || bookmark.index() > known.index()) {
                byGroup.put(bookmark.group(), bookmark);
                if (fromShortcut) {
                    unknownToMainSession.put(bookmark.group(), bookmark);
                } else {
                    unknownToMainSession.remove(bookmark.group());
                }
            }
        }
    }

    /** Returns those in which a shortcut has got ahead of the main session since the last call. */
    List<Bookmark> takeUnknownToMainSession() {
        List<Bookmark> taken = List.copyOf(unknownToMainSession.values());
        unknownToMainSession.clear();
        return taken;
    }
}
