package dev.hawser.server.store;

import dev.hawser.server.peers.ToGroup;

/** Practises leading on samples of a leader's traffic, so that the code is compiled before it is needed. Any thread may call it. */
public interface Understudy {
    Understudy NONE = new Understudy() {
        @Override
        public int bookSample() {
            return 0;
        }

        @Override
        public void take(int group, int leader, ToGroup.Traffic piece) {}

        @Override
        public void standAside() {}
    };

    /** Returns the size of the sample that the caller should ask for now, or 0. */
    int bookSample();

    void take(int group, int leader, ToGroup.Traffic piece);

    /** Says that the server needs its processors, as it leads a busy group or one has a new leader. It holds for a few seconds. */
    void standAside();
}
