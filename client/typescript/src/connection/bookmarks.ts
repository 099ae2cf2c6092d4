import type { Bookmark } from '../wire/bookmark.js';

/**
 * For each group, the furthest bookmark that any session has brought. It replaces one of another era only if its gateway has checked
 * that one. Otherwise the main session and a shortcut could bring two histories, and only one of them would be remembered.
 */
export class Bookmarks {
  readonly #byGroup = new Map<number, Bookmark>();
  readonly #unknownToMainSession = new Map<number, Bookmark>();
  /** The groups in which a shortcut has got ahead, until the main session has come as far or has echoed the bookmark. */
  readonly #unconfirmed = new Set<number>();

  get all(): Bookmark[] {
    return [...this.#byGroup.values()];
  }

  /** Takes the main session's bookmarks, or returns false if the session must be replaced, as it has missed one of a shortcut. */
  noteFromMainSession(bookmarks: readonly Bookmark[]): boolean {
    if (bookmarks.some((news) => this.#unconfirmed.has(news.group) && !this.#isOfKnownEra(news))) return false;
    for (const bookmark of bookmarks) {
      if (bookmark.index < this.#indexIn(bookmark.group)) continue;
      this.#byGroup.set(bookmark.group, bookmark);
      this.#unknownToMainSession.delete(bookmark.group);
      this.#unconfirmed.delete(bookmark.group);
    }
    return true;
  }

  /** Takes a shortcut's bookmarks, or returns false if it must be given up, as only the main session leads into another era. */
  noteFromShortcut(bookmarks: readonly Bookmark[]): boolean {
    if (!bookmarks.every((news) => this.#isOfKnownEra(news))) return false;
    for (const bookmark of bookmarks) {
      if (bookmark.index <= this.#indexIn(bookmark.group)) continue;
      this.#byGroup.set(bookmark.group, bookmark);
      this.#unknownToMainSession.set(bookmark.group, bookmark);
      this.#unconfirmed.add(bookmark.group);
    }
    return true;
  }

  /** Returns the groups that these show to have had an election. */
  groupsInANewEra(bookmarks: readonly Bookmark[]): number[] {
    return bookmarks
      .filter(
        (news) => this.#byGroup.has(news.group) && !this.#isOfKnownEra(news) && news.index > this.#indexIn(news.group),
      )
      .map((news) => news.group);
  }

  /** The next main session gets all of them in its hello. */
  onMainSessionEnded(): void {
    this.#unknownToMainSession.clear();
    this.#unconfirmed.clear();
  }

  /** Hears that the next main session has sent these in its hello already. What has come since counts as a shortcut's. */
  onMainSessionBegunAt(sent: readonly Bookmark[]): void {
    for (const bookmark of this.all.filter((known) => !sent.includes(known))) {
      this.#unknownToMainSession.set(bookmark.group, bookmark);
      this.#unconfirmed.add(bookmark.group);
    }
  }

  /** Returns those in which a shortcut has got ahead of the main session since the last call. */
  takeUnknownToMainSession(): Bookmark[] {
    const taken = [...this.#unknownToMainSession.values()];
    this.#unknownToMainSession.clear();
    return taken;
  }

  #isOfKnownEra({ group, era }: Bookmark): boolean {
    return this.#byGroup.get(group)?.era === era;
  }

  #indexIn(group: number): number {
    return this.#byGroup.get(group)?.index ?? 0;
  }
}
