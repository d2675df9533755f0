require "active_record"

class Task < ActiveRecord::Base; end

ActiveRecord::Base.establish_connection(ENV.fetch("DATABASE_URL"))
ActiveRecord::Base.connection.create_table(:tasks) do |table|
  table.string :title, default: "untitled"
  table.boolean :is_open, default: true
  table.timestamps
end
Task.create!
p Task.where(title: "untitled").pluck(:id, :title)

Task.create!.toggle!(:is_open)
Task.transaction do
  Task.create!(id: 10, is_open: nil)
  Task.connection.reset_pk_sequence!("tasks")
end
Task.create!
p Task.order(:id).pluck(:id, :is_open)
