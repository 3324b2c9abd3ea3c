// Helpers for elements and numbers. Text from servers is only ever assigned as text.

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  const element = document.getElementById(id);
  if (element === null) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} TagName
 * @param {TagName} tagName
 * @param {string} className
 * @param {(string | Node)[]} children
 * @returns {HTMLElementTagNameMap[TagName]}
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

/**
 * @param {number} count
 * @returns {string}
 */
export function formatCount(count) {
  return integerFormat.format(count);
}

/**
 * @param {number} mbps
 * @returns {string}
 */
export function formatRate(mbps) {
  if (mbps >= 1e6) return `${(mbps / 1e6).toFixed(2)} Tbps`;
  if (mbps >= 1e3) return `${(mbps / 1e3).toFixed(1)} Gbps`;
  return `${mbps.toFixed(mbps < 100 ? 1 : 0)} Mbps`;
}

/**
 * @param {number} fraction
 * @returns {string}
 */
export function formatPercent(fraction) {
  return `${Math.round(fraction * 100)}%`;
}
