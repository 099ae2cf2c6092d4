package dev.hawser.client.transaction;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Calls in the order in which they were added. Each brings its own link, so moving between lists costs no memory and no hashing. */
final class CallList {
    /** A call's place in one list at a time. */
    static final class Link {
        private final @Nullable Call call;
        private Link before = this;
        private Link after = this;
        private @Nullable CallList list;

        Link(@Nullable Call call) {
            this.call = call;
        }

        void leave() {
            if (list != null) {
                list.size--;
                list = null;
                before.after = after;
                after.before = before;
                before = this;
                after = this;
            }
        }
    }

    private final Link ends = new Link(null);
    private int size;

    /** Takes the call out of any other list, and puts it last in this one. If it is here already, it keeps its place. */
    void take(Link link) {
        if (!equals(link.list)) {
            link.leave();
            link.list = this;
            link.before = ends.before;
            link.after = ends;
            ends.before.after = link;
            ends.before = link;
            size++;
        }
    }

    int size() {
        return size;
    }

    @Nullable
    Call first() {
        return ends.after.call;
    }

    /** Returns the calls in a list that their moves leave alone. */
    List<Call> copy() {
        List<Call> calls = new ArrayList<>(size);
        for (Link link = ends.after; link.call != null; link = link.after) {
            calls.add(link.call);
        }
        return calls;
    }
}
