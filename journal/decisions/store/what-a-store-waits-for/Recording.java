package dev.hawser.server.store.safety;

public class Recording {
    public static void put(GroupState state, int share, dev.hawser.kernel.objects.Change put) {
        state.last = 1;
        state.shareToWrite(share).apply(put, 1);
    }

    public static void start(GroupState state, dev.hawser.server.store.history.Recorder recorder) {
        state.hasHistory = true;
        state.recordWith(recorder);
    }
}
