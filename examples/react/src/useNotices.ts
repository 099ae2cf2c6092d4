import { useEffect, useRef, useState } from 'react';

interface Notice {
  readonly call: number;
  readonly what: string;
  readonly text: string;
  readonly hasEnded: boolean;
}

/** Calls overlap, and end in any order. So each has a notice of its own. That of a failure stays until it is dismissed or tried again. */
export function useNotices() {
  const [notices, setNotices] = useState<Notice[]>([]);
  const lastCall = useRef(0);
  const dismiss = (call: number) => setNotices((all) => all.filter((notice) => notice.call !== call));

  /** The work may tell of its progress, and gives what has gone wrong, if anything. */
  async function report(what: string, work: (say: (progress: string) => void) => Promise<string | undefined>) {
    const call = ++lastCall.current;
    const say = (text: string, hasEnded = false) =>
      setNotices((all) => all.map((notice) => (notice.call === call ? { ...notice, text, hasEnded } : notice)));
    setNotices((all) => [
      ...all.filter((notice) => notice.what !== what || !notice.hasEnded),
      { call, what, text: 'saving…', hasEnded: false },
    ]);
    const failure = await work(say);
    if (failure) say(failure, true);
    else dismiss(call);
  }

  // Nobody would ever say what became of a call whose page has gone.
  const isSaving = notices.some(({ hasEnded }) => !hasEnded);
  useEffect(() => {
    if (!isSaving) return;
    const warn = (event: Event) => event.preventDefault();
    addEventListener('beforeunload', warn);
    return () => removeEventListener('beforeunload', warn);
  }, [isSaving]);
  return { notices, report, dismiss };
}
