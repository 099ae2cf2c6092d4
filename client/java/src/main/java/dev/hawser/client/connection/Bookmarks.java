package dev.hawser.client.connection;

import dev.hawser.kernel.wire.SignedBookmark;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * How far the process has seen each group's history. By these a gateway can tell that the cluster has lost some of it.
 *
 * <p>A bookmark replaces one of another era only if its gateway has checked that one. Otherwise the main session and a shortcut could
 * bring two histories, and only one of them would be remembered.
 */
final class Bookmarks {
    private final Map<Integer, SignedBookmark> byGroup = new TreeMap<>();
    private final Map<Integer, SignedBookmark> unknownToMainSession = new TreeMap<>();

    /** The groups in which a shortcut has got ahead, until the main session has come as far or has echoed the bookmark. */
    private final Set<Integer> unconfirmed = new TreeSet<>();

    List<SignedBookmark> all() {
        return List.copyOf(byGroup.values());
    }

    /** Takes the main session's bookmarks, or returns false if the session must be replaced, as it has missed one of a shortcut. */
    boolean noteFromMainSession(List<SignedBookmark> bookmarks) {
        if (!unconfirmed.isEmpty()
                && bookmarks.stream().anyMatch(news -> unconfirmed.contains(news.group()) && !isOfKnownEra(news))) {
            return false;
        }
        for (SignedBookmark bookmark : bookmarks) {
            if (bookmark.index() >= known(bookmark.group()).index()) {
                byGroup.put(bookmark.group(), bookmark);
                unknownToMainSession.remove(bookmark.group());
                unconfirmed.remove(bookmark.group());
            }
        }
        return true;
    }

    /** Takes a shortcut's bookmarks, or returns false if it must be given up, as only the main session leads into another era. */
    boolean noteFromShortcut(List<SignedBookmark> bookmarks) {
        if (!bookmarks.stream().allMatch(this::isOfKnownEra)) {
            return false;
        }
        for (SignedBookmark bookmark : bookmarks) {
            if (bookmark.index() > known(bookmark.group()).index()) {
                byGroup.put(bookmark.group(), bookmark);
                unknownToMainSession.put(bookmark.group(), bookmark);
                unconfirmed.add(bookmark.group());
            }
        }
        return true;
    }

    /** Returns the groups that these show to have had an election. */
    List<Integer> groupsInANewEra(List<SignedBookmark> bookmarks) {
        List<Integer> groups = new ArrayList<>(0);
        for (SignedBookmark news : bookmarks) {
            if (!isOfKnownEra(news)
                    && byGroup.containsKey(news.group())
                    && news.index() > known(news.group()).index()) {
                groups.add(news.group());
            }
        }
        return groups;
    }

    /** The next main session gets all of them in its hello. */
    void onMainSessionEnded() {
        unknownToMainSession.clear();
        unconfirmed.clear();
    }

    /** Hears that the next main session has sent these in its hello already. What has come since counts as a shortcut's. */
    void onMainSessionBegunAt(List<SignedBookmark> sent) {
        for (SignedBookmark bookmark : byGroup.values()) {
            if (!sent.contains(bookmark)) {
                unknownToMainSession.put(bookmark.group(), bookmark);
                unconfirmed.add(bookmark.group());
            }
        }
    }

    /** Returns those in which a shortcut has got ahead of the main session since the last call. */
    List<SignedBookmark> takeUnknownToMainSession() {
        if (unknownToMainSession.isEmpty()) {
            return List.of();
        }
        List<SignedBookmark> taken = List.copyOf(unknownToMainSession.values());
        unknownToMainSession.clear();
        return taken;
    }

    private boolean isOfKnownEra(SignedBookmark bookmark) {
        return known(bookmark.group()).era() == bookmark.era();
    }

    private SignedBookmark known(int group) {
        SignedBookmark known = byGroup.get(group);
        return known != null ? known : SignedBookmark.none(group);
    }
}
