package dev.hawser.checker.history;

/** Takes a history, one event at a time. The events of one transaction, or of one watcher, come in their order. */
public interface Recorder {
    void record(Event event);
}
