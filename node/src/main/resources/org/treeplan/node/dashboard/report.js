const report = JSON.parse(getElement("data").textContent);
renderRun(report.run, report.rounds, Date.now());
