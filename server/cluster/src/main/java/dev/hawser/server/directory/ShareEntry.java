package dev.hawser.server.directory;

/** A share as the directory has it. None of this ever changes. */
public record ShareEntry(int id, String name, int group) {}
