// A charge point for OcppIT, on the ocpp-rpc library, which validates every message against the OCPP 1.6 schemas.
// Usage: node charger.js URL ID PASSWORD. Each input line is a connector status or a key of COMMANDS, and each output line a JSON event.
const readline = require('node:readline');
const { RPCClient } = require('ocpp-rpc');

const [endpoint, identity, password] = process.argv.slice(2);
const client = new RPCClient({
  endpoint, identity, password, protocols: ['ocpp1.6'], strictMode: true, backoff: { initialDelay: 200, maxDelay: 1000 },
});
let status = 'Available';
let transactionId;
let rejectsNextStart = false;

const printEvent = (event, details = {}) => console.log(JSON.stringify({ event, ...details }));
const printFailure = (error) => printEvent('failure', { message: error.message });
const sendStatus = () => client.call('StatusNotification', { connectorId: 1, errorCode: 'NoError', status });

async function startTransaction(idTag) {
  const timestamp = new Date().toISOString();
  await client.call('Authorize', { idTag });
  ({ transactionId } = await client.call('StartTransaction', { connectorId: 1, idTag, meterStart: 0, timestamp }));
  printEvent('started');
  status = 'SuspendedEVSE';
  await sendStatus();
  await client.call('MeterValues', { connectorId: 1, meterValue: [{ timestamp, sampledValue: [{ value: '0' }] }] });
}

async function bootCharger() {
  await client.connect();
  await client.call('BootNotification', { chargePointVendor: 'test', chargePointModel: 'test' });
  await client.call('Heartbeat', {});
  printEvent('booted');
}

/** The charger ends the interrupted transaction, and finds the cable only after its first status. */
async function restartCharger(reason) {
  status = 'Available';
  await bootCharger();
  await sendStatus();
  await client.call('StopTransaction', { transactionId, meterStop: 0, reason, timestamp: new Date().toISOString() });
  await new Promise((resolve) => { setTimeout(resolve, 3000); });
  status = 'Preparing';
  await sendStatus();
}

const COMMANDS = {
  reboot: () => client.close({ force: true }).then(() => restartCharger('Reboot')),
  'cut-power': () => client.close({ force: true }).then(() => printEvent('off')),
  'restore-power': () => restartCharger('PowerLoss'),
  'reject-next-start': async () => { rejectsNextStart = true; },
};

client.on('strictValidationFailure', (failure) => printEvent('invalid', { message: failure.error.message }));
client.handle(({ method, params }) => {
  printEvent(method, params);
  if (method === 'TriggerMessage') setImmediate(() => sendStatus().then(() => printEvent('reported'), printFailure));
  if (method === 'GetConfiguration') return { configurationKey: [{ key: 'ChargeProfileMaxStackLevel', readonly: true, value: '3' }] };
  if (method === 'RemoteStartTransaction' && rejectsNextStart) {
    rejectsNextStart = false;
    printEvent('rejected');
    return { status: 'Rejected' };
  }
  if (method === 'RemoteStartTransaction') setImmediate(() => startTransaction(params.idTag).catch(printFailure));
  return { status: 'Accepted' };
});
readline.createInterface({ input: process.stdin })
  .on('line', (line) => {
    status = line in COMMANDS ? status : line;
    (COMMANDS[line] ?? sendStatus)().then(() => printEvent('done'), printFailure);
  })
  .on('close', () => process.exit());

bootCharger().catch(printFailure);
