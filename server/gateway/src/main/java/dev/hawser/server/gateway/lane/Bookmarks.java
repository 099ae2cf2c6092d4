package dev.hawser.server.gateway.lane;

import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.SignedBookmark;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.gateway.hub.GroupProgress;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one session from joining what its process has seen of a group to another history of that group.
 *
 * <p>A bookmark that the process brings is <em>pending</em> until the hub's own is known to cover it. From then on the hub answers for
 * both, since it brings its own to every leader. Until then the leader is asked about the bookmark, each attempt
 * carries it, and the process gets no frame from another era of the group.
 *
 * <p>A group that lacks the bookmark stops, and never answers. So the process keeps its proof, and the question is repeated, until the stop
 * is durable. A signature is checked only before such a question, as nothing else that rests on a bookmark can harm another process.
 */
public final class Bookmarks {
    public static final Problem FORGED = new Problem(
            Problem.Code.WRONG_CLUSTER, "the client has a bookmark that this cluster has not signed; connect afresh");

    private final Routes routes;
    private final Catalog catalog;
    private final long session;
    private final Consumer<ToProcess> process;
    private final Map<Integer, Track> tracks = new TreeMap<>();
    private long toldVersion;

    private final class Track {
        final int group;
        SignedBookmark pending;

        /** How far the process has seen the group. */
        SignedBookmark seen;

        /** What the process had seen when some copy came into doubt, until the leader says that it is not lost. */
        SignedBookmark doubted;

        /** Whether a share that has left the group waits for that. */
        boolean isQuestioned;

        boolean wasJudged;

        /** Whether a frame has been able to hold something of the group. A share may have left it since. */
        boolean isUsed;

        private @Nullable GroupProgress progress;

        Track(int group) {
            this.group = group;
            pending = SignedBookmark.none(group);
            seen = pending;
            doubted = pending;
        }

        /** A process may name any group, and the hub must not come to believe in one that does not exist. */
        Bookmark fed() {
            if (progress == null && routes.hub().knowsGroup(group)) {
                progress = routes.hub().progress(group);
            }
            return progress == null ? Bookmark.none(group) : progress.fed();
        }

        boolean isPending(Bookmark fed) {
            if (!pending.isNone() && fed.covers(pending.bookmark())) {
                pending = SignedBookmark.none(group);
            }
            return !pending.isNone();
        }
    }

    public Bookmarks(Routes routes, Catalog catalog, long session, Consumer<ToProcess> process) {
        this.catalog = catalog;
        this.routes = routes;
        this.session = session;
        this.process = process;
    }

    /** Takes what the process has seen elsewhere. The directory's bookmark has been judged with the hello. */
    public void take(List<SignedBookmark> seen) {
        for (SignedBookmark bookmark : seen) {
            if (bookmark.group() == Directory.GROUP) {
                toldVersion = Math.max(toldVersion, bookmark.index());
                continue;
            }
            Track track = track(bookmark.group());
            if (bookmark.index() > track.seen.index()) {
                track.seen = bookmark;
                track.pending = bookmark;
                track.wasJudged = false;
            }
        }
    }

    /**
     * Asks the leaders about the pending bookmarks, and returns false if one is forged. One answer will do for a group that the session does
     * not use.
     */
    public boolean askLeaders() {
        for (Track track : tracks.values()) {
            Bookmark fed = track.fed();
            if (track.isPending(fed) && (track.isUsed || !track.wasJudged) && !ask(track.pending, fed)) {
                return false;
            }
            if (track.isQuestioned && !track.doubted.isNone() && !ask(track.doubted, fed)) {
                return false;
            }
        }
        return true;
    }

    private boolean ask(SignedBookmark signed, Bookmark fed) {
        boolean isGenuine = catalog.hasSigned(signed);
        if (isGenuine) {
            routes.send(fed.group(), new ToGroup.Judge(routes.lane(), session, signed.bookmark(), fed));
        }
        return isGenuine;
    }

    /** Takes nothing that the process has seen so far for a part of a moved share's history, until its group has said so. */
    public void doubtAll() {
        tracks.values().forEach(track -> track.doubted = track.seen);
    }

    /** Returns the groups that the share may have left and that have yet to clear a doubt. Their leaders are asked from now on. */
    public List<Integer> questionFormerGroupsOf(OpenShare share) {
        int moves = share.tap().move();
        if (moves == 0) {
            return List.of();
        }
        List<Integer> groups = new ArrayList<>();
        for (Track track : tracks.values()) {
            boolean mayBeFormer = track.group != share.group()
                    && (moves > 1 || track.group == share.entry().firstGroup());
            if (mayBeFormer && !track.doubted.isNone()) {
                track.isQuestioned = true;
                groups.add(track.group);
            }
        }
        return groups;
    }

    /** Takes a leader's word that its group holds a bookmark. */
    public void take(ToLane.Judged judged) {
        Track track = tracks.get(judged.asked().group());
        if (track != null && track.doubted.bookmark().equals(judged.asked())) {
            track.doubted = SignedBookmark.none(track.group);
            track.isQuestioned = false;
        }
        if (track == null || !track.pending.bookmark().equals(judged.asked())) {
            return;
        }
        track.wasJudged = true;
        if (judged.fed().index() >= judged.asked().index() && track.fed().covers(judged.fed())) {
            track.pending = SignedBookmark.none(track.group);
        }
    }

    /** Returns what an attempt of the process may rest on in the group. */
    public List<Bookmark> behindAttemptsIn(int group) {
        Track track = track(group);
        Bookmark fed = track.fed();
        return track.isPending(fed) ? List.of(fed, track.pending.bookmark()) : List.of(fed);
    }

    /** Tells whether the hub's copies of the groups' shares may be sent. A hub that is behind in the same era has nothing wrong. */
    public boolean allow(GroupProgress[] groups) {
        boolean allowed = true;
        for (GroupProgress group : groups) {
            Track track = track(group.group());
            Bookmark fed = group.fed();
            track.isUsed = true;
            allowed &= !track.isPending(fed) || fed.isNone() || fed.era() == track.pending.era();
        }
        return allowed;
    }

    /** Tells the process how far the hub has got. It is called after copies have been read, and before the process can use them. */
    public void tell() {
        List<SignedBookmark> news = new ArrayList<>(1);
        for (Track track : tracks.values()) {
            Bookmark fed = track.fed();
            if (track.isUsed && !fed.isNone() && fed.index() > track.seen.index() && !track.isPending(fed)) {
                echoBefore(fed, track);
                track.seen = Objects.requireNonNull(track.progress).signed(fed, catalog);
                news.add(track.seen);
            }
        }
        if (!news.isEmpty()) {
            process.accept(new ToProcess.Bookmarks(news));
        }
    }

    /** Tells the process how far a leader had got that has answered its read, and so has found its earlier bookmarks good. */
    public void tellOfRead(Bookmark read) {
        Track track = track(read.group());
        if (read.index() > track.seen.index()) {
            echoBefore(read, track);
            take(List.of(catalog.sign(read)));
            track.wasJudged = true;
            process.accept(new ToProcess.Bookmarks(List.of(track.seen)));
        }
    }

    /** By this echo the process knows whether all that its shortcuts have brought has been checked. */
    private void echoBefore(Bookmark next, Track track) {
        if (!track.seen.isNone() && track.seen.era() != next.era()) {
            process.accept(new ToProcess.Bookmarks(List.of(track.seen)));
        }
    }

    /** Tells the process from which directory it gets the ids of shares. */
    public void tellDirectory(Bookmark directory) {
        if (!directory.isNone() && directory.index() > toldVersion) {
            toldVersion = directory.index();
            process.accept(new ToProcess.Bookmarks(List.of(catalog.sign(directory))));
        }
    }

    private Track track(int group) {
        return tracks.computeIfAbsent(group, Track::new);
    }
}
