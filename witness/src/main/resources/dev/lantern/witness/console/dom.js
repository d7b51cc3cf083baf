// @ts-check
// Builds elements. Data enters the page only as text nodes, never as markup.

import { SETTINGS } from "./settings.js";

/** @typedef {Node | string} Content */
/** @typedef {"good" | "warning" | "bad" | "neutral" | "muted"} Tone */

/** @type {(tag: string, className: string, ...children: Content[]) => HTMLElement} */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @type {(tone: Tone, text: string) => HTMLElement} */
export const createText = (tone, text) => createElement("span", tone, text);

/** @type {(tone: Tone, text: string) => HTMLElement} */
export const createBadge = (tone, text) =>
  createElement("span", "", createElement("span", `badge ${tone}`, text), " ");

/** @type {(url: string, text: string) => HTMLElement} */
export function createLink(url, text) {
  const link = createElement("a", "", text);
  link.setAttribute("href", url);
  return link;
}

/** @type {(id: string) => HTMLElement} */
export const createTimelineLink = (id) => createLink(`?${new URLSearchParams({ id })}`, id);

/**
 * Each cell carries its column's name, which a narrow screen shows in place of the header.
 * @type {(header: string[], rows: Content[][]) => HTMLElement}
 */
export function createTable(header, rows) {
  if (rows.length === 0) {
    return createElement("p", "muted", "None");
  }
  /** @type {(content: Content, column: number) => HTMLElement} */
  const createCell = (content, column) => {
    const cell = createElement("td", content === "–" ? "empty" : "", content);
    cell.dataset.label = header[column];
    return cell;
  };
  return createElement("table", "",
    createElement("tr", "", ...header.map((name) => createElement("th", "", name))),
    ...rows.map((row) => createElement("tr", "", ...row.map(createCell))));
}

/** @type {(panelId: string) => HTMLElement} */
export function getPanel(panelId) {
  const panel = document.getElementById(panelId);
  if (panel === null) {
    throw new Error(`The page has no element with id=${panelId}`);
  }
  return panel;
}

/** @type {(panelId: string, ...children: Content[]) => void} */
export function showContent(panelId, ...children) {
  const panel = getPanel(panelId);
  const next = /** @type {HTMLElement} */ (panel.cloneNode());
  next.append(...children);
  updateChildren(panel, next);
  panel.parentElement?.classList.toggle("scrollable", panel.scrollHeight > panel.clientHeight + 1);
}

/**
 * Keeps the nodes that are unchanged, so that a refresh does not end the selection of an id.
 * @type {(current: Node, next: Node) => void}
 */
function updateChildren(current, next) {
  const nextChildren = [...next.childNodes];
  [...current.childNodes].slice(nextChildren.length).forEach((child) => child.remove());
  nextChildren.forEach((nextChild, index) => {
    const child = current.childNodes[index];
    if (child === undefined) {
      current.appendChild(nextChild);
    } else if (child.cloneNode().isEqualNode(nextChild.cloneNode())) {
      updateChildren(child, nextChild);
    } else {
      child.replaceWith(nextChild);
    }
  });
}

/**
 * While there is a problem, the panel's last content is grey, so that it cannot pass for current.
 * @type {(panelId: string, problem: string | undefined) => void}
 */
export function showProblem(panelId, problem) {
  const panel = getPanel(panelId);
  panel.classList.toggle("stale", problem !== undefined);
  if (!panel.previousElementSibling?.classList.contains("error")) {
    panel.before(createElement("p", "error"));
  }
  const message = /** @type {Element} */ (panel.previousElementSibling);
  if (message.textContent !== (problem ?? "")) {
    message.textContent = problem ?? "";
  }
}

/** @type {(count: number) => string} */
export const formatCount = (count) => Math.round(count).toLocaleString("en-US");

/** @type {(count: number, noun: string) => string} */
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @type {(time: string | number, hasMilliseconds?: boolean) => string} */
export const formatTime = (time, hasMilliseconds = false) =>
  `${new Date(time).toISOString().slice(0, hasMilliseconds ? 23 : 19).replace("T", " ")} UTC`;

/** @type {(milliseconds: number) => string} */
export function formatDuration(milliseconds) {
  const seconds = Math.ceil(milliseconds / 1000);
  return seconds < 120 ? `${seconds} s` : `${Math.round(seconds / 60)} min`;
}

/** @type {(label: string) => string} */
export const formatLabel = (label) => label.replaceAll("_", " ");

/**
 * Formats ISO 4217 minor units as major units, with the ledger's exponent and not the browser's.
 * @type {(minorUnits: number, currency: string) => string}
 */
export function formatAmount(minorUnits, currency) {
  const exponent = SETTINGS.currency_exponents[currency] ?? 0;
  const format = new Intl.NumberFormat("en-US", { minimumFractionDigits: exponent });
  // A decimal string is formatted exactly.
  const majorUnits = /** @type {Intl.StringNumericLiteral} */ (`${minorUnits}e-${exponent}`);
  return `${format.format(majorUnits)}\u00a0${currency.toUpperCase()}`;
}
