import type { Bookmark } from '../wire/bookmark.js';

/** For each group, the furthest bookmark that any session has brought. */
export class Bookmarks {
  readonly #byGroup = new Map<number, Bookmark>();
  readonly #unknownToMainSession = new Map<number, Bookmark>();

  get all(): Bookmark[] {
    return [...this.#byGroup.values()];
  }

  note(bookmarks: readonly Bookmark[], from: 'main' | 'shortcut'): void {
    for (const bookmark of bookmarks) {
      if (bookmark.index <= (this.#byGroup.get(bookmark.group)?.index ?? -1)) continue;
      this.#byGroup.set(bookmark.group, bookmark);
      if (from === 'shortcut') this.#unknownToMainSession.set(bookmark.group, bookmark);
      else this.#unknownToMainSession.delete(bookmark.group);
    }
  }

  /** Returns those in which a shortcut has got ahead of the main session since the last call. */
  takeUnknownToMainSession(): Bookmark[] {
    const taken = [...this.#unknownToMainSession.values()];
    this.#unknownToMainSession.clear();
    return taken;
  }
}
