import { Writer } from '../kernel/writer.js';
import { type Bookmark, writeBookmark } from './bookmark.js';
import { type ToGateway as AfterHello, writeToGateway } from './messages.js';
import { type ResumePoint, writeResumePoint } from './resume-point.js';

/** The oldest version that this client speaks, and the newest. */
export const VERSION = 10;
export const NEWEST_VERSION = 12;

type WithoutRequest<Message> = Message extends { request: number } ? Omit<Message, 'request'> : never;

/** The messages that get one reply, without the number that pairs them with it. */
export type Question = WithoutRequest<AfterHello>;

/** A second session is a shortcut, or has a gateway copy the shares before the main session moves there. */
const HELLO_KINDS = { ordinary: 1, preloading: 13, shortcut: 111 };

interface Hello {
  kind: 'hello';
  cluster: bigint;
  token: string;
  view: number;
  shares: readonly number[];
  newestVersion?: number;
  role?: keyof typeof HELLO_KINDS;
  bookmarks?: readonly Bookmark[];
  resumePoints?: readonly ResumePoint[];
}

export type ToGateway = Hello | AfterHello;

export function encode(message: ToGateway): Uint8Array {
  const out = new Writer();
  return (message.kind === 'hello' ? writeHello(out, message) : writeToGateway(out, message)).finish();
}

function writeHello(out: Writer, hello: Hello): Writer {
  if (hello.newestVersion) out.byte(120).varint(hello.newestVersion);
  if (hello.bookmarks?.length) out.byte(41).list(hello.bookmarks, writeBookmark);
  if (hello.resumePoints?.length) out.byte(42).list(hello.resumePoints, writeResumePoint);
  out.byte(HELLO_KINDS[hello.role ?? 'ordinary']).varint(VERSION);
  out.i64(hello.cluster).string(hello.token).varint(hello.view);
  return out.list(hello.shares, (to, share) => to.varint(share));
}
