// The subset of HTTP/2 (RFC 9113) that the merchant processes need. node:http2 stopped keeping up at
// 2,000 payments a second once a takeover left many streams open; contract.js still uses it.
import { connect } from "node:tls";

const PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEADER_BYTES = 9;
const [DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE] = [0, 1, 3, 4, 6, 7, 8];
const [END_STREAM, ACK, END_HEADERS] = [1, 1, 4];
const INITIAL_WINDOW_BYTES = 65_535;
const MAX_WINDOW_BYTES = 2 ** 31 - 1;
const MAX_STREAM_ID = 400_001;

/** The entries of the HPACK static table (RFC 7541) that the audit reads. */
const STATIC_STATUSES = ["200", "204", "206", "304", "400", "404", "500"];
const [FIRST_STATUS_INDEX, RETRY_AFTER_INDEX] = [8, 53];

/**
 * A status of 0 means that no complete response arrived.
 * @typedef {{status: number, headers: Record<string, string>, body: string}} Response
 * @typedef {{resolve: (response: Response) => void, sentAt: number,
 *   headers: Record<string, string>, body: string}} Stream
 */

/** @type {Response} */
const NO_RESPONSE = { status: 0, headers: {}, body: "" };

/**
 * Frames are Latin-1 strings, so that a batch of them is one write.
 * @param {number} value
 */
const encodeUint32 = (value) =>
  String.fromCharCode(value >>> 24, (value >>> 16) & 255, (value >>> 8) & 255, value & 255);

/** @type {(type: number, flags: number, streamId: number, payload: string) => string} */
const encodeFrame = (type, flags, streamId, payload) =>
  encodeUint32((payload.length << 8) | type) +
  String.fromCharCode(flags) +
  encodeUint32(streamId) +
  payload;

/** @param {string} text */
function encodeLiteral(text) {
  if (text.length >= 127) throw new Error(`Header text has ${text.length} bytes, above 126`);
  return String.fromCharCode(text.length) + text;
}

/**
 * Decodes a header block without a dynamic table, which our SETTINGS disable.
 * @param {Buffer} block
 */
function decodeHeaders(block) {
  let offset = 0;
  /** @param {number} prefixMask */
  const readInteger = (prefixMask) => {
    let value = block[offset++] & prefixMask;
    if (value < prefixMask) return value;
    for (let shift = 0; ; shift += 7) {
      value += (block[offset] & 127) << shift;
      if (block[offset++] < 128) return value;
    }
  };
  const readLiteral = () => {
    if (block[offset] >= 128) throw new Error("Huffman-coded headers are not supported");
    const length = readInteger(127);
    return block.toString("latin1", offset, (offset += length));
  };
  /** @type {Record<string, string>} */
  const headers = {};
  while (offset < block.length) {
    const first = block[offset];
    if (first >= 128) {
      const index = readInteger(127);
      if (index > 61) throw new Error(`Header index ${index} is in the disabled dynamic table`);
      headers[":status"] ??= STATIC_STATUSES[index - FIRST_STATUS_INDEX];
    } else if (first >= 32 && first < 64) {
      readInteger(31);
    } else {
      const index = readInteger(first >= 64 ? 63 : 15);
      const staticName = STATIC_STATUSES[index - FIRST_STATUS_INDEX] ? ":status" : `${index}`;
      const name =
        index === 0 ? readLiteral() : index === RETRY_AFTER_INDEX ? "retry-after" : staticName;
      headers[name] = readLiteral();
    }
  }
  return headers;
}

/** One connection. It never repeats a request. */
export class Http2Connection {
  acceptsRequests = true;
  /** @type {Map<number, Stream>} */
  #streams = new Map();
  #nextStreamId = 1;
  #input = Buffer.alloc(0);
  #output = "";
  #sendWindowBytes = INITIAL_WINDOW_BYTES;
  /** @type {{frames: string, bodyBytes: number}[]} */
  #blockedRequests = [];
  #socket;

  /**
   * @param {URL} url
   * @param {import("node:tls").SecureContext} secureContext
   * @param {number} timeoutMs after which a request fails and the connection gets no new ones
   */
  constructor(url, secureContext, timeoutMs) {
    const options = { host: url.hostname, port: Number(url.port || 443), secureContext };
    this.#socket = connect({ ...options, ALPNProtocols: ["h2"] }).setNoDelay(true);
    const timer = setInterval(() => this.#expireStreams(Date.now() - timeoutMs), 500);
    this.#socket.on("data", (chunk) => this.#readFrames(chunk));
    // "close" follows every error.
    this.#socket.on("error", () => {});
    this.#socket.on("close", () => {
      clearInterval(timer);
      this.acceptsRequests = false;
      this.#expireStreams(Infinity);
    });
    // The settings are HEADER_TABLE_SIZE and INITIAL_WINDOW_SIZE.
    // MAX_STREAM_ID keeps a connection's responses within this one receive window.
    this.#write(
      PREFACE +
        encodeFrame(
          SETTINGS,
          0,
          0,
          `\0\x01${encodeUint32(0)}\0\x04${encodeUint32(MAX_WINDOW_BYTES)}`,
        ) +
        encodeFrame(WINDOW_UPDATE, 0, 0, encodeUint32(MAX_WINDOW_BYTES - INITIAL_WINDOW_BYTES)),
    );
  }

  /**
   * @param {Record<string, string>} headers
   * @param {string} body ASCII, at most 16 KiB
   * @returns {Promise<Response>}
   */
  sendRequest(headers, body) {
    const streamId = this.#nextStreamId;
    this.#nextStreamId += 2;
    if (streamId === MAX_STREAM_ID) this.acceptsRequests = false;
    let block = "";
    for (const name in headers) block += `\0${encodeLiteral(name)}${encodeLiteral(headers[name])}`;
    const frames =
      encodeFrame(HEADERS, END_HEADERS, streamId, block) +
      encodeFrame(DATA, END_STREAM, streamId, body);
    this.#blockedRequests.push({ frames, bodyBytes: body.length });
    this.#sendUnblockedRequests();
    return new Promise((resolve) =>
      this.#streams.set(streamId, { resolve, sentAt: Date.now(), headers: {}, body: "" }),
    );
  }

  #sendUnblockedRequests() {
    let count = 0;
    for (const { frames, bodyBytes } of this.#blockedRequests) {
      if (bodyBytes > this.#sendWindowBytes) break;
      this.#sendWindowBytes -= bodyBytes;
      this.#write(frames);
      count++;
    }
    if (count > 0) this.#blockedRequests.splice(0, count);
  }

  /** @param {string} frames */
  #write(frames) {
    if (this.#output === "") {
      setImmediate(() => {
        this.#socket.write(this.#output, "latin1");
        this.#output = "";
      });
    }
    this.#output += frames;
  }

  /** @param {number} sentBefore */
  #expireStreams(sentBefore) {
    for (const [streamId, stream] of this.#streams) {
      if (stream.sentAt >= sentBefore) break;
      this.acceptsRequests = false;
      this.#completeStream(streamId, NO_RESPONSE);
    }
    if (!this.acceptsRequests && this.#streams.size === 0) this.#socket.destroy();
  }

  /**
   * @param {number} streamId
   * @param {Response} response
   */
  #completeStream(streamId, response) {
    this.#streams.get(streamId)?.resolve(response);
    this.#streams.delete(streamId);
  }

  /** @param {Buffer} chunk */
  #readFrames(chunk) {
    const input = Buffer.concat([this.#input, chunk]);
    let offset = 0;
    while (offset + FRAME_HEADER_BYTES <= input.length) {
      const end = offset + FRAME_HEADER_BYTES + input.readUIntBE(offset, 3);
      if (end > input.length) break;
      const payload = input.subarray(offset + FRAME_HEADER_BYTES, end);
      this.#handleFrame(
        input[offset + 3],
        input[offset + 4],
        input.readUInt32BE(offset + 5),
        payload,
      );
      offset = end;
    }
    this.#input = input.subarray(offset);
  }

  /** @type {(type: number, flags: number, streamId: number, payload: Buffer) => void} */
  #handleFrame(type, flags, streamId, payload) {
    const stream = this.#streams.get(streamId);
    if (stream && (type === HEADERS || type === DATA)) {
      if (type === HEADERS) stream.headers = decodeHeaders(payload);
      else stream.body += payload.toString("latin1");
      const { headers, body } = stream;
      if (flags & END_STREAM)
        this.#completeStream(streamId, { status: Number(headers[":status"]), headers, body });
    } else if (type === RST_STREAM) {
      this.#completeStream(streamId, NO_RESPONSE);
    } else if ((type === SETTINGS || type === PING) && !(flags & ACK)) {
      this.#write(encodeFrame(type, ACK, 0, type === PING ? payload.toString("latin1") : ""));
    } else if (type === GOAWAY) {
      this.acceptsRequests = false;
    } else if (type === WINDOW_UPDATE && streamId === 0) {
      this.#sendWindowBytes += payload.readUInt32BE(0);
      this.#sendUnblockedRequests();
    }
  }
}
