"use strict";
// The refresh replaces only the content of the elements that have data-live, so forms and scrolling keep their state.
const pageURL = document.currentScript.dataset.url;
const refreshIntervalMilliseconds = 5000;
const staleAfterMilliseconds = 10000;
const fetchTimeoutMilliseconds = 60000;

function markStale(reason) {
  document.getElementById("stale-reason").textContent = reason;
  document.body.classList.add("stale");
  document.title = "No answer: " + document.title.replace(/^(No answer|Unhealthy|Decommissioned): /, "");
}

function updateElement(element, source) {
  const listDetails = (parent) => [...parent.querySelectorAll("details")];
  const getRowID = (details) => details.closest("tr").id;
  const openRowIDs = listDetails(element).filter((details) => details.open).map(getRowID);
  for (const details of listDetails(source)) {
    details.open = openRowIDs.includes(getRowID(details));
  }
  // An unchanged element keeps the user's text selection.
  if (element.innerHTML !== source.innerHTML) {
    element.replaceChildren(...source.childNodes);
  }
}

function updatePage(source) {
  for (const element of document.querySelectorAll("[data-live]")) {
    updateElement(element, source.getElementById(element.id));
  }
  const kinds = document.getElementById("problem-kinds");
  const isNew = (option) => ![...kinds.options].some((known) => known.value === option.value);
  kinds.append(...[...source.getElementById(kinds.id).options].filter(isNew));
  document.title = source.title;
  document.body.classList.remove("stale");
}

async function refreshPage() {
  const timer = setTimeout(markStale, staleAfterMilliseconds, "the request has no response yet");
  try {
    const response = await fetch(pageURL, { signal: AbortSignal.timeout(fetchTimeoutMilliseconds) });
    if (!response.ok) {
      throw new Error("HTTP status " + response.status);
    }
    updatePage(new DOMParser().parseFromString(await response.text(), "text/html"));
  } catch (error) {
    markStale(error.message);
  }
  clearTimeout(timer);
}

function scheduleRefresh() {
  setTimeout(() => refreshPage().then(scheduleRefresh), refreshIntervalMilliseconds);
}

scheduleRefresh();
