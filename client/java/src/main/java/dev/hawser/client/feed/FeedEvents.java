package dev.hawser.client.feed;

import dev.hawser.FeedBatch;
import dev.hawser.FeedCommit;
import dev.hawser.kernel.wire.ToProcess;
import org.jspecify.annotations.Nullable;

/** Turns a feed's pages into the text of server-sent events. The event of a {@link LargeCommit} comes in pieces. For one thread at a time. */
public final class FeedEvents {
    private static final int MOST_WHOLE_BYTES = 1 << 20;

    private final FeedReader feed;
    private final CommitJson json;
    private @Nullable LargeCommit large;

    public FeedEvents(FeedReader feed, CommitJson json) {
        this.feed = feed;
        this.json = json;
    }

    /** Takes the reply to {@link FeedReader#askForPage}, and returns the text that follows, which may be empty. */
    public String take(ToProcess reply) {
        var out = new StringBuilder();
        FeedBatch batch = feed.take(reply);
        for (FeedCommit commit : batch.commits()) {
            if (large == null) {
                if (!feed.shown().skips(commit)) {
                    out.append(startOf(commit)).append(json.lineOf(commit)).append('\n');
                }
                continue;
            }
            large.take((RecordedCommit) commit, out);
            if (!large.isWriting()) {
                large.beginWriting();
                feed.seek(large.positionBefore());
                return startOf(commit) + CommitJson.startOf(commit);
            }
            large.finish(out);
            out.append('\n');
            large = null;
        }
        RecordedCommit unfinished = feed.unfinished();
        if (unfinished != null && large == null && unfinished.bytes() > MOST_WHOLE_BYTES) {
            large = new LargeCommit(json, batch.position(), unfinished.position());
        }
        if (unfinished != null && large != null) {
            large.take(unfinished, out);
        }
        return out.toString();
    }

    private static String startOf(FeedCommit commit) {
        return "id: " + commit.position() + "\ndata: ";
    }

    /** Tells whether the text so far ends in the middle of an event. */
    public boolean isWithinEvent() {
        return large != null && large.isWriting();
    }

    /** Returns how much it keeps of earlier pages. */
    public long heldBytes() {
        RecordedCommit unfinished = feed.unfinished();
        return large != null ? MOST_WHOLE_BYTES + large.heldBytes() : unfinished == null ? 0 : unfinished.bytes();
    }

    /** Lets go of all that has been read since the last event, and of the page that was asked for. It must not be within an event. */
    public void rewind() {
        feed.seek(feed.position());
        large = null;
    }
}
