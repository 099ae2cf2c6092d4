package dev.hawser.client.transaction;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Calls in the order in which they were added. Their passes are the links, so moving between lists costs no memory and no hashing. */
final class CallList {
    private @Nullable Pass first;
    private @Nullable Pass last;
    private int size;

    /** Takes the call out of any other list, and puts it last in this one. If it is here already, it keeps its place. */
    void take(Pass pass) {
        if (!equals(pass.list)) {
            remove(pass);
            pass.list = this;
            pass.before = last;
            if (last == null) {
                first = pass;
            } else {
                last.after = pass;
            }
            last = pass;
            size++;
        }
    }

    /** Takes the call out of its list, if it is in one. */
    static void remove(Pass pass) {
        CallList list = pass.list;
        if (list == null) {
            return;
        }
        if (pass.before == null) {
            list.first = pass.after;
        } else {
            pass.before.after = pass.after;
        }
        if (pass.after == null) {
            list.last = pass.before;
        } else {
            pass.after.before = pass.before;
        }
        list.size--;
        pass.list = null;
        pass.before = null;
        pass.after = null;
    }

    int size() {
        return size;
    }

    @Nullable
    Pass first() {
        return first;
    }

    /** Returns the calls in a list that their moves leave alone. */
    List<Call> copy() {
        List<Call> calls = new ArrayList<>(size);
        for (Pass pass = first; pass != null; pass = pass.after) {
            calls.add(pass.call);
        }
        return calls;
    }
}
